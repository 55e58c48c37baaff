"""Runs drills against PROMISES.md. Exits with 1 if a promise is broken, and with 2 if a drill had no verdict."""

import argparse
import pickle
import random
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from outside.cluster import prepare_fast_starts
from outside.network import APART
from outside.record import Entry, entries

from .scenes import SCENES
from .site import Setup

SCENE_S = 2400
SHOWN = 6


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checker/drills", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", help="of scenes or drills; by default all")
    add("--list", action="store_true", help="say what each drill does")
    add("--takt", default=str(Path(__file__).resolve().parents[2] / "takt"), help="the takt command")
    add("--made-by", help="the last release's takt command; the scenes that begin on it need it")
    add("--seed", type=int, default=random.randrange(1_000_000), help="of traffic and faults; new by default")
    add("--twin", choices=("on", "off"), help="for the jobs that are submitted; by default Takt chooses")
    add("--stock-kafka", type=Path, metavar="JARS", help="a folder with Kafka's jars, for scenes with three brokers")
    add("--weed", default=shutil.which("weed"), help="SeaweedFS's program, for the archives; by default from PATH")
    add("--at-once", type=int, default=1, help="how many scenes; each takes 2 to 4 cores and 4 GB")
    # Gains a verdict on the answers where cores are crowded; nothing was measured. Off because it
    # excuses lateness. Turn it on if other work shares the cores. See journal/measurements/outside-check.md.
    add("--busy-machine", action="store_true", help="report latency, but do not fail on it")
    options = parser.parse_args()
    known = {*SCENES, *(drill.__name__ for scene in SCENES.values() for drill in scene.drills)}
    if unknown := set(options.names) - known:
        parser.error(f"no scene or drill is named {', '.join(unknown)}")
    return options


def launcher(takt: str) -> str:
    """Has the command build itself and prepare for fast starts. That build is used even if the sources change."""
    subprocess.run([takt, "--version"], check=True, stdout=subprocess.DEVNULL)
    prepare_fast_starts(takt)
    built = Path(takt).resolve().parent / ".build/current/bin/takt"
    return str((built if built.exists() else Path(takt)).resolve())


def run_scene(setup: Setup, name: str, left: list[str]) -> list[Entry]:
    """Starts a new cluster after each drill that fails, and keeps that drill's folder."""
    results: list[Entry] = []
    if SCENES[name].own_brokers:
        setup = replace(setup, stock=None)
    if not SCENES[name].object_store:
        setup = replace(setup, weed=None)
    while left:
        folder = Path(tempfile.mkdtemp(prefix=f"takt-{name}-"))
        (folder / "results").touch()
        order = (setup, name, left, folder)
        try:
            problem = subprocess.run([*APART, sys.executable, "-m", "drill.stage"], input=pickle.dumps(order),
                                     timeout=SCENE_S, capture_output=True).stderr.decode()[-1500:]
        except subprocess.TimeoutExpired:
            problem = f"no end in {SCENE_S} s"
        played = list(entries(folder / "results")) or [
            {"drill": left[0], "seconds": 0, "tried": [], "breaches": [], "known": [], "notes": [],
             "error": problem or "no result"}]
        print("".join(describe(result, folder) for result in played), end="", flush=True)
        if not any(result["breaches"] or result["error"] for result in played):
            shutil.rmtree(folder)
        results += played
        left = [drill for drill in left if all(result["drill"] != drill for result in played)]
    return results


def numbers(promises: list[int] | set[int]) -> str:
    return " ".join(f"P{promise}" for promise in sorted(set(promises))) or "none"


def describe(result: Entry, folder: Path) -> str:
    outcome = "BROKEN" if result["breaches"] else "NO VERDICT" if result["error"] else ""
    lines = [f"{numbers(promises)}: {what}" for promises, what in result["breaches"][:SHOWN] + result["known"]]
    lines += result["error"].splitlines() + result["notes"] + ([f"see {folder}"] if outcome else [])
    outcome = outcome or ("broken, as known" if result["known"] else "kept")
    return f"{outcome}: {result['drill']}, {result['seconds']} s\n" + "".join(f"    {line.strip()}\n" for line in lines)


def main() -> int:
    options = parse()
    chosen = {name: [drill for drill in scene.drills if not options.names or {name, drill.__name__} & {*options.names}]
              for name, scene in SCENES.items()}
    if options.list:
        print("\n".join(f"{name} {drill.__name__}: {drill.__doc__}" for name in chosen for drill in chosen[name]))
        return 0
    for name in [name for name in chosen if chosen[name] and SCENES[name].earlier and not options.made_by]:
        print(f"left out, without --made-by: {name}")
        del chosen[name]
    for name in [name for name in chosen if chosen[name] and SCENES[name].object_store and not options.weed]:
        print(f"left out, without --weed: {name}")
        del chosen[name]
    setup = Setup(launcher(options.takt), options.made_by and launcher(options.made_by), options.seed, options.twin,
                  options.stock_kafka and options.stock_kafka.resolve(), not options.busy_machine, options.weed)
    print(f"seed {setup.seed}", flush=True)
    with ThreadPoolExecutor(options.at_once) as pool:
        scenes = pool.map(lambda name: run_scene(setup, name, [drill.__name__ for drill in chosen[name]]), chosen)
        results = [result for scene in scenes for result in scene]
    broken, known = ({promise for result in results for promises, _ in result[kind] for promise in promises}
                     for kind in ("breaches", "known"))
    print(f"broken: {numbers(broken)}\nbroken, as known: {numbers(known)}")
    print(f"kept: {numbers({promise for result in results for promise in result['tried']} - broken - known)}")
    return 1 if broken else 2 if any(result["error"] for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
