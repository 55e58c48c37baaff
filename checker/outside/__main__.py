"""Checks Takt's promises from outside. With no step, it runs them all on this machine."""

import argparse
import gc
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from .cluster import Cluster, coordinators_of, is_first_release
from .faults import LocalFaults
from .forgeries import falsify
from .gate.ending import lose_the_cluster_twice
from .gate.plan import BEYOND_MEMORY, JOB as GATE_JOB, SMALL
from .gate.recorder import Gate
from .gate.store import Store
from .hosts import CUTS, HostedFaults
from .judge import judge
from .network import APART
from .record import TIMED_JOB, Ledger
from .recorder import Recorder
from .reread import recompute, reread
from .stock import StockBrokers

SMALL_HEAP = "-Xmx400m"
SHADOW_SECONDS = 5


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checker/check", description=__doc__)
    add = parser.add_argument
    add("step", nargs="?", choices=("record", "reread", "judge", "falsify"))
    add("--takt", default=str(Path(__file__).resolve().parents[2] / "takt"), help="the takt command")
    add("--seed", type=int, default=random.randrange(1_000_000), help="of traffic and faults; new by default")
    add("--kafka-rate", type=int, help="records a second from the Kafka producer (2000; with --together 400)")
    add("--store-rate", type=int, help="records a second from the synthetic log (4000; with --together 800)")
    add("--backlog", type=int, default=12, help="seconds of Kafka input at which producers are held back")
    add("--workers", type=int, default=5, help="of the cluster that a whole run starts")
    add("--calm", type=int, default=40, help="seconds before the first fault; for 'record', before the side jobs")
    add("--made-by", help="an earlier build's takt command, which starts the cluster and the jobs")
    add("--stock-kafka", type=Path, metavar="JARS", help="a folder with Kafka's jars, to run instead of Takt's brokers")
    add("--twin", choices=("on", "off"), help="for the jobs that are submitted; by default Takt chooses")
    add("--timestamps", choices=("brokers", "producers"), help="of the input topic; by default Takt chooses")
    add("--weed", default=shutil.which("weed"), help="SeaweedFS's program, for the archive; by default from PATH")
    # Gains a run without SeaweedFS, and about two minutes. Off because no cluster is then lost. Turn
    # it on where SeaweedFS cannot be had. See journal/measurements/outside-check-of-the-gateway.md.
    add("--no-archive", action="store_true", help="leave out the archive, and the loss of the cluster")
    # Gains state on disk, cut links, pairs, a promotion and a rolling restart. Off because it needs namespaces.
    # Turn it on before a release. See journal/measurements/outside-check-together.md.
    add("--together", type=int, nargs="?", const=0, metavar="MINUTES",
        help="add histories beyond memory, cut links, pairs, a promotion and a rolling restart;"
             " with MINUTES, also strike each role alone, and go on for at least that long")
    # Gains a third of the rounds, of which one took 55 s on three cores. Off because it strikes no
    # role alone. Turn it on with under six cores. See journal/measurements/outside-check.md.
    add("--short", action="store_true", help="a third of the rounds, each on all roles at once")
    # Gains a verdict on the answers where cores are crowded; nothing was measured. Off because it
    # excuses lateness. Turn it on if other work shares the cores. See journal/measurements/outside-check.md.
    add("--busy-machine", action="store_true", help="report latency and catch-up, but do not fail on them")
    # Gains a passed run's record and logs. Off to free the disk; their size was not measured. Turn
    # it on to study a run. No journal entry covers it.
    add("--keep", action="store_true", help="keep the folder of a whole run even if it passes")
    add("--record", type=Path, help="the record's folder; every step needs it")
    add("--cluster", type=Path, help="the cluster's folder, or a copy of its keys")
    add("--brokers", help="HOST:PORT,...")
    add("--coordinators", help="URL,URL")
    add("--seconds", type=int, default=300, help="how long to record, unless a file 'stop' appears in the record")
    add("--apart", action="store_true", help=argparse.SUPPRESS)  # The check gives it to itself, in its namespaces.
    options = parser.parse_args()
    options.minutes, options.together = options.together or 0, options.together is not None
    options.kafka_rate = options.kafka_rate or (400 if options.together else 2000)
    options.store_rate = options.store_rate or (800 if options.together else 4000)
    options.twin = options.twin or ("on" if options.together else None)
    needed = ["record"] if options.step in ("judge", "falsify") else ["record", "cluster", "brokers", "coordinators"]
    for name in needed if options.step else []:
        if getattr(options, name) is None:
            parser.error(f"{options.step} needs --{name}")
    if not (options.step or options.weed or options.no_archive):
        parser.error("the archive needs SeaweedFS: put weed on the PATH, or give --weed or --no-archive")
    if options.together and (options.stock_kafka or options.made_by):
        parser.error("--together needs this build's brokers and pairs, so it cannot have --stock-kafka or --made-by")
    return options


def report(record: Path, options: argparse.Namespace) -> bool:
    gc.disable()  # Millions of rows stay in memory, and none is in a cycle.
    verdict = judge(record, timing_binds=not (options.busy_machine or options.made_by))
    print(verdict, flush=True)
    return not verdict.breaches


def whole_run(options: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix="takt-check-"))
    print(f"seed {options.seed}, in {folder}", file=sys.stderr)
    if options.together:
        os.environ["TAKT_JAVA_OPTS"] = f"{os.environ.get('TAKT_JAVA_OPTS', '')} {SMALL_HEAP}"
    stock = StockBrokers(options.stock_kafka, folder / "brokers") if options.stock_kafka else None
    shape = (options.made_by or options.takt, folder / "cluster", options.workers, options.seed)
    faults = HostedFaults(*shape) if options.together else LocalFaults(*shape, stock)
    with ExitStack() as stack:
        store = None if options.no_archive else Store(options.weed, folder / "store")
        if store:
            stack.callback(store.end)
        stack.callback(faults.down)
        faults.up()
        record_under_faults(faults, store, folder / "record", options)
    print(time.strftime("%T"), "judging", file=sys.stderr)
    forger = options.together and subprocess.Popen(
        [sys.executable, "-m", "outside", "falsify", "--record", folder / "record"], stdout=subprocess.PIPE, text=True)
    passed = report(folder / "record", options)
    if forger:
        print(forger.communicate()[0], end="")
        passed &= not forger.returncode
    if passed and not options.keep:
        shutil.rmtree(folder)
    return passed


def record_under_faults(faults: LocalFaults, store: Store | None, record: Path, options: argparse.Namespace) -> None:
    status = faults.status()
    brokers = faults.stock.addresses if faults.stock else status["kafka"]
    cluster = Cluster(faults.takt, faults.folder, brokers, coordinators_of(status, faults.scheme), options.twin,
                      is_first_release(faults.takt), keeps_connections=options.together)
    recorder = _recorder(cluster, record, options)
    ledger = Ledger(record / "faults")
    with ExitStack() as stack:
        stack.callback(recorder.abandon)

        def open_gate() -> Gate:
            if store:
                store.wait_until_ready()
            gate = Gate(recorder.cluster, record / "gate", options.seed, BEYOND_MEMORY if options.together else SMALL,
                        store.archive if store else None, shadow=options.together)
            stack.callback(gate.abandon)
            return gate

        if options.together:  # A shadow hardly gains on a live job that is late, so the other jobs wait.
            gate = open_gate()
            time.sleep(SHADOW_SECONDS)
            faults.kill_a_worker_and_the_leader(ledger, when=gate.promote)
        recorder.start(options.backlog, options.timestamps)
        time.sleep(options.calm)
        faults.timed_outages(ledger)
        recorder.start_side_jobs()
        if options.made_by:
            change_build(faults, ledger, recorder, options.takt)
        if isinstance(faults, HostedFaults):
            strike_together(faults, ledger, options)
        else:
            gate = open_gate()
            strike(faults, ledger, options.short)
        if not (options.together and options.short):
            faults.terminate_workers(ledger, Ledger(record / "terminations"), recorder.cluster)
        if options.together:
            gate.steering.add(verb="state on disk", bytes=faults.state_on_disk_bytes())
        recorder.finish()
        faults.restart_all(ledger, "empty-disk")
        print(time.strftime("%T"), "reading all again", file=sys.stderr)
        reread(recorder.cluster, record)
        if store:
            lose_the_cluster_twice(gate, faults, store)
        else:
            gate.finish()
        gate.abandon()
        print(time.strftime("%T"), "making batches again", file=sys.stderr)
        recompute(recorder.cluster, record)


def _recorder(cluster: Cluster, record: Path, options: argparse.Namespace) -> Recorder:
    return Recorder(cluster, record, options.seed, options.kafka_rate, options.store_rate,
                    has_gate=not options.stock_kafka, together=options.together)


def strike(faults: LocalFaults, ledger: Ledger, short: bool) -> None:
    if short:
        faults.short_storm(ledger)
    else:
        faults.storm(ledger)
        faults.two_leaders_in_a_row(ledger)
        faults.damage_files(ledger)
        faults.retire_a_worker(ledger)


def strike_together(faults: HostedFaults, ledger: Ledger, options: argparse.Namespace) -> None:
    """Every kind of fault meets every role, and all roles at once, which takes a third of the rounds."""
    deadline = time.monotonic() + 60 * options.minutes
    faults.strike_a_pair(ledger, GATE_JOB)
    faults.cut_all_roles(ledger, 2 if options.short else len(CUTS))
    faults.two_leaders_in_a_row(ledger)
    if options.short:
        return
    faults.strike_all_roles(ledger)
    faults.restart_all(ledger, "old-disk")
    faults.forget_old_disks()
    faults.damage_files(ledger)
    faults.retire_a_worker(ledger)
    faults.restart_in_turn(ledger)
    if options.minutes:
        faults.storm(ledger)
    while time.monotonic() < deadline:
        faults.short_storm(ledger)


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
    recorder = _recorder(cluster, options.record, options)
    (options.record / "faults").touch()
    with ExitStack() as stack:
        stack.callback(recorder.abandon)
        recorder.start(options.backlog, options.timestamps)
        deadline = time.monotonic() + options.seconds
        wait_for(options.record / "side-jobs", time.monotonic() + options.calm)
        recorder.start_side_jobs()
        gate = Gate(cluster, options.record / "gate", options.seed, SMALL, None)
        stack.callback(gate.abandon)
        wait_for(options.record / "stop", deadline)
        recorder.finish()
        gate.finish()


def wait_for(file: Path, deadline: float) -> None:
    while time.monotonic() < deadline and not file.exists():
        time.sleep(0.5)


def main() -> bool:
    options = parse()
    if options.step is None:
        if options.together and not options.apart:
            os.execvp(APART[0], [*APART, sys.executable, "-m", "outside", *sys.argv[1:], "--apart"])
        return whole_run(options)
    if options.step == "judge":
        return report(options.record, options)
    if options.step == "falsify":
        return falsify(options.record)
    cluster = Cluster(options.takt, options.cluster, options.brokers, options.coordinators.split(","), options.twin)
    if options.step == "record":
        record_only(cluster, options)
    else:
        reread(cluster, options.record.resolve())
        recompute(cluster, options.record.resolve())
    return True


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
