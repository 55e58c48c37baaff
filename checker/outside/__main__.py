"""Checks Takt's five promises from outside. With no step, it runs them all on this machine."""

import argparse
import gc
import json
import random
import shutil
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from .cluster import Cluster, is_first_release, status_of
from .faults import LocalFaults
from .judge import judge
from .record import TIMED_JOB, Ledger
from .recorder import Recorder
from .reread import reread
from .stock import StockBrokers


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checker/check", description=__doc__)
    add = parser.add_argument
    add("step", nargs="?", choices=("record", "reread", "judge"))
    add("--takt", default=str(Path(__file__).resolve().parents[2] / "takt"), help="the takt command")
    add("--seed", type=int, default=random.randrange(1_000_000), help="of traffic and faults; new by default")
    add("--kafka-rate", type=int, default=2000, help="records a second from the Kafka producer")
    add("--store-rate", type=int, default=4000, help="records a second from the synthetic log")
    add("--backlog", type=int, default=12, help="seconds of Kafka input at which producers are held back")
    add("--workers", type=int, default=5, help="of the cluster that a whole run starts")
    add("--calm", type=int, default=40, help="seconds before the first fault; for 'record', before the side jobs")
    add("--made-by", help="an earlier build's takt command, which starts the cluster and the jobs")
    add("--stock-kafka", type=Path, metavar="JARS", help="a folder with Kafka's jars, to run instead of Takt's brokers")
    add("--twin", choices=("on", "off"), help="for the jobs that are submitted; by default Takt chooses")
    add("--timestamps", choices=("brokers", "producers"), help="of the input topic; by default Takt chooses")
    # Gains a third of the rounds, of which one took 55 s on three cores. Off because it strikes no
    # role alone. Turn it on with under six cores. See journal/outside-check.md.
    add("--short", action="store_true", help="a third of the rounds, each on all roles at once")
    # Gains a verdict on the answers where cores are crowded; nothing was measured. Off because it
    # excuses lateness. Turn it on if other work shares the cores. See journal/outside-check.md.
    add("--busy-machine", action="store_true", help="report latency and catch-up, but do not fail on them")
    # Gains a passed run's record and logs. Off to free the disk; their size was not measured. Turn
    # it on to study a run. No journal entry covers it.
    add("--keep", action="store_true", help="keep the folder of a whole run even if it passes")
    add("--record", type=Path, help="the record's folder; every step needs it")
    add("--cluster", type=Path, help="the cluster's folder, or a copy of its keys")
    add("--brokers", help="HOST:PORT,...")
    add("--coordinators", help="URL,URL")
    add("--seconds", type=int, default=300, help="how long to record, unless a file 'stop' appears in the record")
    options = parser.parse_args()
    needed = ["record"] if options.step == "judge" else ["record", "cluster", "brokers", "coordinators"]
    for name in needed if options.step else []:
        if getattr(options, name) is None:
            parser.error(f"{options.step} needs --{name}")
    return options


def report(record: Path, options: argparse.Namespace) -> bool:
    gc.disable()  # Millions of rows stay in memory, and none is in a cycle.
    verdict = judge(record, timing_binds=not (options.busy_machine or options.made_by))
    print(verdict)
    return not verdict.breaches


def whole_run(options: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix="takt-check-"))
    print(f"seed {options.seed}, in {folder}", file=sys.stderr)
    stock = StockBrokers(options.stock_kafka, folder / "brokers") if options.stock_kafka else None
    faults = LocalFaults(options.made_by or options.takt, folder / "cluster", options.workers, options.seed, stock)
    try:
        faults.up()
        record_under_faults(faults, folder / "record", options)
    finally:
        faults.down()
    passed = report(folder / "record", options)
    if passed and not options.keep:
        shutil.rmtree(folder)
    return passed


def record_under_faults(faults: LocalFaults, record: Path, options: argparse.Namespace) -> None:
    status = status_of(faults.takt, faults.folder)
    addresses = [node["address"].split(":") for node in status["nodes"] if node["role"] == "coordinator"]
    urls = [f"http://{host}:{int(port) + 1}" for host, port in addresses]
    brokers = faults.stock.addresses if faults.stock else status["kafka"]
    cluster = Cluster(faults.takt, faults.folder, brokers, urls, options.twin, is_first_release(faults.takt))
    recorder = Recorder(cluster, record, options.seed, options.kafka_rate, options.store_rate)
    ledger = Ledger(record / "faults")
    try:
        recorder.start(options.backlog, options.timestamps)
        time.sleep(options.calm)
        faults.timed_outages(ledger)
        recorder.start_side_jobs()
        if options.made_by:
            change_build(faults, ledger, recorder, options.takt)
        if options.short:
            faults.short_storm(ledger)
        else:
            faults.storm(ledger)
            faults.two_leaders_in_a_row(ledger)
            faults.damage_files(ledger)
            faults.retire_a_worker(ledger)
        faults.terminate_workers(ledger, Ledger(record / "terminations"), recorder.cluster)
        recorder.finish()
    finally:
        recorder.abandon()
    faults.restart_all(ledger, "empty-disk")
    reread(recorder.cluster, record)


def change_build(faults: LocalFaults, ledger: Ledger, recorder: Recorder, takt: str) -> None:
    """The job with timers is left stopped, and the others are killed as they run."""
    time.sleep(30)
    with recorder.side_jobs.turn, recorder.side_jobs.tally_turn:
        recorder.side_jobs.command(TIMED_JOB, "stop")
        revisions = {job["name"]: job["revision"] for job in recorder.cluster.status()["jobs"]}
        (recorder.folder / "made-by.json").write_text(json.dumps({"takt": faults.takt, "revisions": revisions}))
        faults.change_build(ledger, takt)
        recorder.change_build(replace(recorder.cluster, takt=takt))
        recorder.side_jobs.command(TIMED_JOB, "resume")


def record_only(cluster: Cluster, options: argparse.Namespace) -> None:
    recorder = Recorder(cluster, options.record, options.seed, options.kafka_rate, options.store_rate)
    (options.record / "faults").touch()
    try:
        recorder.start(options.backlog, options.timestamps)
        deadline = time.monotonic() + options.seconds
        wait_for(options.record / "side-jobs", time.monotonic() + options.calm)
        recorder.start_side_jobs()
        wait_for(options.record / "stop", deadline)
        recorder.finish()
    finally:
        recorder.abandon()


def wait_for(file: Path, deadline: float) -> None:
    while time.monotonic() < deadline and not file.exists():
        time.sleep(0.5)


def main() -> bool:
    options = parse()
    if options.step is None:
        return whole_run(options)
    if options.step == "judge":
        return report(options.record, options)
    cluster = Cluster(options.takt, options.cluster, options.brokers, options.coordinators.split(","), options.twin)
    if options.step == "record":
        record_only(cluster, options)
    else:
        reread(cluster, options.record.resolve())
    return True


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
