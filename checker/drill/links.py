"""Drills of cut links: a broker that has lost only the other brokers, and a sink that is away."""

import json
import signal
import time
from dataclasses import replace
from typing import Callable

from outside.record import now_ms
from outside.recorder import Tap

from .account import Account
from .findings import Findings, arrange, until
from .site import Site
from .story import View, row_of

CUT_S = 60


def _cut_off_leader(site: Site, topic: str) -> list[str]:
    """Returns the other brokers. Clients and workers still reach all."""
    leader = f"k{site.topics()[topic][0]['leader']}"
    others = [node for node in site.brokers if node != leader]
    site.network.cut(leader, others)
    return others


def source_leader_cut_off(site: Site, findings: Findings) -> None:
    """The leader of the input is cut off from the other brokers. The job reads what its successor acknowledges."""
    job = Account(site, findings, "cut-source", 1)
    job.submit(*job.source())
    job.feeder.burst(300)
    arrange(job.reaches("records", 300), "the first records")
    others = _cut_off_leader(site, job.topic)
    time.sleep(15)
    job.feeder.settings = {"bootstrap.servers": ",".join(site.hosts[node] for node in others)}
    job.feeder.reconnect()
    job.feeder.burst(500)
    arrange(all(sent.place for sent in job.story.sent), "acknowledgements by the new leader")
    findings.require((44, 45), job.reaches("records", 800, seconds=CUT_S),
                     f"{CUT_S} s after 800 records were acknowledged: {job.standing()}")
    site.network.heal()
    job.finish((44,))


def sink_leader_cut_off(site: Site, findings: Findings) -> None:
    """The sink's leader is cut off, and then the other brokers are killed. Kafka's own consumer gets each row once."""
    job = Account(site, findings, "cut-sink")
    job.submit(*job.source(), *job.sink())
    tap = Tap(site.kafka_user("follow", job.sink_topic), site.folder / "cut-sink.live")

    def seen() -> list[str]:
        return tap.path.read_text().splitlines()

    with job.feeder.feeding():
        arrange(until(lambda: tap.path.exists() and len(seen()) > 500), "the first rows")
        others = _cut_off_leader(site, job.sink_topic)
        time.sleep(5)
        before = len(seen())
        served = until(lambda: len(seen()) > before + 1000, CUT_S)
        if not site.stock:
            findings.require((44,), served, f"the consumer got {len(seen()) - before} rows in {CUT_S} s of the cut")
        site.kill(*others)
        time.sleep(8)
        site.network.heal()
        site.up()
        job.must_move((41,), "after the brokers came back")
    job.drain((44,))
    rows = len(job.published())
    until(lambda: len(seen()) >= rows, CUT_S)
    tap.end(2)
    live = View("Kafka's own consumer", [row_of(json.loads(line.split(" ", 3)[3])) for line in seen()], (1, 10))
    job.finish((), *([] if site.stock else [live]))


def one_sink_away(site: Site, findings: Findings) -> None:
    """Of a job's two sinks, one is on a broker that is down. The other goes on, and the status says why one waits."""
    job = Account(site, findings, "two-sinks")
    site.hosts["k9"] = site.network.add("k9")
    site.start("k9", brokers=["k9"])
    arrange(not site.unready(["k9"]), "a broker of its own")
    far = replace(site.cluster, brokers=f"{site.hosts['k9']}:9092")
    job.submit(*job.source(), *job.sink("totals"), "--sink", f"rejects={far.address('far')}")
    with job.feeder.feeding():
        job.moves(1000)
        site.kill("k9")
        findings.require((48,), job.says(30, "waiting_for"),
                         f"30 s after a sink went away: {job.standing()}")
        before = len(job.published())
        findings.require((20,), until(lambda: len(job.published()) > before + 1500, pause_s=3),
                         f"one sink is away, and the other stands still: {job.standing()}")
        site.start("k9", brokers=["k9"])
    job.finish((20,))
    rejects = [json.loads(value) for _, _, value in job.consume("far", far)]
    findings.require((1, 20), [(row["batch"], row["partition"], row["offset"]) for row in rejects]
                     == sorted(job.story.rejects), "the sink that was away has not got each row once and in order")
    site.kill("k9")


def worker_without_brokers(site: Site, findings: Findings) -> None:
    """One worker alone cannot reach any broker."""
    _go_on_while_cut(Account(site, findings, "lone-worker", 6), lambda: site.network.cut("w0", site.brokers))


def broker_without_workers(site: Site, findings: Findings) -> None:
    """The sink's leader serves the brokers and other clients, but no worker."""
    job = Account(site, findings, "lone-broker", 6)
    _go_on_while_cut(job, lambda: site.network.cut(f"k{site.topics()[job.sink_topic][0]['leader']}", site.workers))


def _go_on_while_cut(job: Account, cut: Callable[[], None]) -> None:
    job.submit(*job.source(), *job.sink(), "--spread", "all")
    with job.feeder.feeding():
        job.moves(1000)
        cut()
        _require_rows(job, (45,), "while the cut lasts")
        job.site.network.heal()
    job.finish((45,))


def _require_rows(job: Account, promises: tuple[int, ...], when: str) -> None:
    """The sink must get the row of a record that is sent from now on."""
    sent = job.feeder.last_id + 300
    job.findings.require(promises, until(lambda: any(row.id > sent for row in job.published()), CUT_S, 3),
                         f"the sink gets no new row in {CUT_S} s {when}: {job.standing()}")


def fewest_nodes(site: Site, findings: Findings) -> None:
    """A job goes on with two workers, two members and two brokers. Then both coordinators are frozen for 8 s."""
    job = Account(site, findings, "fewest")
    job.submit(*job.source(), *job.sink())
    with job.feeder.feeding():
        job.moves(1000)
        site.kill(*site.workers[2:], site.random.choice(site.members), site.random.choice(site.brokers))
        _require_rows(job, (44,), "with the fewest nodes")
        site.up()
        job.moves(2000)
        site.send(signal.SIGSTOP, *site.coordinators)
        frozen_ms = now_ms()
        time.sleep(8)
        site.send(signal.SIGCONT, *site.coordinators)
        job.must_move((6,), "after the coordinators woke")
    job.finish((44,))
    commits = [cells for cells in job.table("--batches") if frozen_ms + 5000 <= int(cells[4]) < frozen_ms + 8000]
    findings.require((44,), commits, "nothing was committed from the fifth to the eighth second without a coordinator")
