"""Builds the check's own jobs, as a user would."""

import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).parent
BRIEF = ("-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC")


def timed_jar(takt: str, jar: Path) -> None:
    build(takt, jar, HERE / "TimedJob.java", {})


def pair_jar(takt: str, jar: Path) -> None:
    build(takt, jar, HERE / "PairJob.java", {})


def tally_jar(takt: str, jar: Path, version: int) -> None:
    """The newest field comes first, so that each upgrade moves all the others."""
    added = range(version, 0, -1)
    build(takt, jar, HERE / "TallyJob.java", {
        "VERSION": f"{version} +",
        "FIELDS": "".join(f"long since{each}, " for each in added),
        "ZEROS": "0, " * version,
        "RAISED": "".join(f"old.since{each}() + 1, " for each in added),
        "WEIGHTED": "".join(f"{each} * tally.since{each}() + " for each in added)})


def library(takt: str, name: str) -> Path:
    """A jar that comes with `takt`, which is a clone's command or an archive's."""
    home = Path(takt).resolve().parent
    return next(found for lib in (".build/current/lib", "../lib") for found in (home / lib).glob(f"{name}-*.jar"))


def kafka_user(takt: str, folder: Path) -> list[str]:
    """Compiles KafkaUser.java into the folder, and returns its command."""
    needed = [library(takt, name) for name in ("kafka-clients", "slf4j-api", "lz4-java")]
    classes = ":".join(map(str, [folder, *needed]))
    subprocess.run(["javac", *BRIEF, "-cp", classes, "-d", folder, HERE / "KafkaUser.java"], check=True)
    return ["java", "-Xmx200m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Dslf4j.internal.verbosity=ERROR",
            "-cp", classes, "KafkaUser"]


def build(takt: str, jar: Path, job: Path, fillings: dict[str, str]) -> None:
    api, name, text = library(takt, "takt-api"), job.stem, job.read_text()
    for gap, filling in fillings.items():
        text = text.replace(f"/*{gap}*/", filling)
    with tempfile.TemporaryDirectory() as classes:
        source, services = Path(classes, f"{name}.java"), Path(classes, "META-INF/services")
        source.write_text(text)
        services.mkdir(parents=True)
        (services / "takt.api.Job").write_text(name + "\n")
        subprocess.run(["javac", *BRIEF, "--release", "17", "-cp", api, "-d", classes, source], check=True)
        subprocess.run(["jar", *BRIEF, "cf", jar, "-C", classes, "."], check=True)
