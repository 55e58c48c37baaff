"""Builds the check's own jobs, as a user would."""

import subprocess
import tempfile
from pathlib import Path


def timed_jar(takt: str, jar: Path) -> None:
    _build(takt, jar, "TimedJob", {})


def pair_jar(takt: str, jar: Path) -> None:
    _build(takt, jar, "PairJob", {})


def tally_jar(takt: str, jar: Path, version: int) -> None:
    """The newest field comes first, so that each upgrade moves all the others."""
    added = range(version, 0, -1)
    _build(takt, jar, "TallyJob", {
        "VERSION": f"{version} +",
        "FIELDS": "".join(f"long since{each}, " for each in added),
        "ZEROS": "0, " * version,
        "RAISED": "".join(f"old.since{each}() + 1, " for each in added),
        "WEIGHTED": "".join(f"{each} * tally.since{each}() + " for each in added)})


def _build(takt: str, jar: Path, name: str, fillings: dict[str, str]) -> None:
    """`takt` is a clone's command or an archive's."""
    home = Path(takt).resolve().parent
    api = next(found for lib in (".build/current/lib", "../lib") for found in (home / lib).glob("takt-api-*.jar"))
    text = Path(__file__).with_name(f"{name}.java").read_text()
    for gap, filling in fillings.items():
        text = text.replace(f"/*{gap}*/", filling)
    with tempfile.TemporaryDirectory() as classes:
        source, services = Path(classes, f"{name}.java"), Path(classes, "META-INF/services")
        source.write_text(text)
        services.mkdir(parents=True)
        (services / "takt.api.Job").write_text(name + "\n")
        subprocess.run(["javac", "--release", "17", "-cp", api, "-d", classes, source], check=True)
        subprocess.run(["jar", "cf", jar, "-C", classes, "."], check=True)
