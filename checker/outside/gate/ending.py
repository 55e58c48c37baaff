"""The job loses its cluster twice while its clients go on. Only the brokers and the object store stay."""

import os
import shutil
import signal
import sys
import time
from contextlib import ExitStack, suppress
from dataclasses import replace

from ..cluster import coordinators_of, status_of
from ..faults import LocalFaults
from ..record import Entry, now_ms
from . import tokens
from .clients import Site
from .plan import JOB
from .recorder import Gate, committed_through_ms, job_on, wait_until
from .store import Store

STORE_OUTAGE_SECONDS = 10
RESTORE_WORKERS = 3


def lose_the_cluster_twice(gate: Gate, first: LocalFaults, store: Store) -> None:
    """The first cluster freezes while its archive is behind, and wakes once the restored job decides otherwise.

    The store is away then, so that it cannot learn of the restored job from there. The restored job's cluster is then
    killed for good, right after a change.
    """
    gate.stop_steering()
    with ExitStack() as stack:
        second = _new_site(stack, gate, first, 1)
        _catch_up(gate.first)
        old = _pids(first.nodes())
        stack.callback(_signal, old, signal.SIGCONT)
        _signal([store.process.pid], signal.SIGSTOP)
        _note(gate, "store frozen", gate.first)
        time.sleep(STORE_OUTAGE_SECONDS)
        _signal(old, signal.SIGSTOP)
        _note(gate, "cluster frozen", gate.first)
        _signal([store.process.pid], signal.SIGCONT)
        _restore(gate, second)
        gate.set_limit(second)

        gate.clients.sites = [gate.first, second]
        time.sleep(3)
        _signal([store.process.pid], signal.SIGSTOP)
        _signal(old, signal.SIGCONT)
        _note(gate, "cluster woken", gate.first)
        time.sleep(STORE_OUTAGE_SECONDS)
        third = _new_site(stack, gate, first, 2)
        _signal([store.process.pid], signal.SIGCONT)
        wait_until(lambda: job_on(gate.first).get("state") == "failed", 60)
        gate.save(gate.first)

        gate.save(second)
        doomed = _pids(second.cluster.status()["nodes"])
        gate.set_limit(second)
        time.sleep(1)
        _signal(doomed, signal.SIGKILL)
        _note(gate, "cluster killed", second)
        for blocks in second.cluster.folder.glob("worker-*/data"):  # They take gigabytes.
            shutil.rmtree(blocks, ignore_errors=True)
        gate.clients.sites = [third]
        _restore(gate, third)
        time.sleep(8)
        gate.finish()


def _new_site(stack: ExitStack, gate: Gate, first: LocalFaults, number: int) -> Site:
    nodes = LocalFaults(first.takt, first.folder.with_name(f"cluster-{number}"), RESTORE_WORKERS, 0, None, brokers=0)
    stack.callback(nodes.down)
    nodes.up()
    status = status_of(nodes.takt, nodes.folder)
    for node in status["nodes"]:
        nodes.exits.watch(node["pid"])
    cluster = replace(gate.first.cluster, folder=nodes.folder, coordinators=coordinators_of(status),
                      brokers_folder=first.folder)
    return tokens.site_of(number, cluster)


def _restore(gate: Gate, site: Site) -> None:
    gate.clients.sites = [site]
    _note(gate, "restore", site)
    site.cluster.run("submit", "--name", JOB, "--from", str(gate.archive), *gate.addresses(site.cluster))
    _catch_up(site)
    _note(gate, "restored", site)


def _catch_up(site: Site) -> None:
    wait_until(lambda: committed_through_ms(site) > now_ms() - 1000)


def _pids(nodes: list[Entry]) -> list[int]:
    return [node["pid"] for node in nodes if node["role"] != "kafka"]


def _signal(pids: list[int], sign: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, sign)


def _note(gate: Gate, verb: str, site: Site) -> None:
    print(time.strftime("%T"), f"{verb}: {site.cluster.folder.name}", file=sys.stderr)
    gate.steering.add(verb=verb, site=site.number, at_ms=now_ms())
