"""Drills that read Kafka's timestamps: whose clock stamps the input, and whether a sink is claimed before its rows."""

import subprocess
import time

from outside.record import now_ms

from .account import Account
from .answers import Stamp, judge_claim, judge_stamp
from .feeder import Feeder
from .findings import PATIENCE_S, Findings, arrange
from .site import Site

HELD_S = 2


def _stamps(site: Site, topic: str) -> list[int]:
    command = site.cluster.consumer(topic, "-e", "-X", "auto.offset.reset=earliest", "-f", "%T\n")
    return list(map(int, subprocess.run(command, capture_output=True, timeout=PATIENCE_S, check=True).stdout.split()))


def _held_record(site: Site, topic: str) -> Stamp:
    feeder, taken_ms = Feeder(site, topic, 1, []), now_ms()
    feeder.settings["linger.ms"] = "20000"
    feeder.produce([feeder.pay()])
    time.sleep(HELD_S)
    released_ms = now_ms()
    feeder.flush()
    arrange(stamps := _stamps(site, topic), f"a record in {topic}")
    return Stamp(taken_ms, released_ms, stamps[0])


def brokers_clock(site: Site, findings: Findings) -> None:
    """Brokers stamp a topic that a submit creates, unless it says otherwise. One that exists is never changed."""
    job = Account(site, findings, "stamped")
    other = job.call("submit", site.jar, *job.source(timestamps="brokers"))
    findings.require((51, 56), other.returncode and "timestamp" in other.stderr,
                     f"a topic with producers' timestamps was not refused by name: {other.stderr[-300:]}")
    history = site.cluster.address("stamped-history", partitions=1, timestamps="producers")
    for topic, address, by_brokers in ((job.topic, site.cluster.address(job.topic), False),
                                       ("stamped-new", site.cluster.address("stamped-new", partitions=1), True),
                                       ("stamped-history", history, False)):
        job.must("submit", site.jar, "--source", address, name=topic)
        judge_stamp(findings, topic, by_brokers, _held_record(site, topic))
        findings.require((4,), job.reaches("records", 1, topic), f"a held record has no row: {job.standing(topic)}")
        job.must("cancel", name=topic)


def claim_before_rows(site: Site, findings: Findings) -> None:
    """A job whose input is there already claims its sink before the first row."""
    job = Account(site, findings, "claimed")
    job.feeder.burst(300)
    job.submit(*job.source(), *job.sink())
    job.finish((57,))
    judge_claim(findings, _stamps(site, f"{job.sink_topic}._claims"), _stamps(site, job.sink_topic))
