"""Drills of a job with pairs whose hot key is split."""

import signal
import time

from .findings import Findings, until
from .hot_job import PLACES, Hot
from .site import Site

STUTTER_S = 12


def split_key_loses_pairs(site: Site, findings: Findings) -> None:
    """Each pair is lost in turn, so the hot key's owner is. Then pairs go in other ways, and at last all workers."""
    _lose_pairs(site, Hot(site, findings, "hot-pairs"))


def split_key_before_a_stage(site: Site, findings: Findings) -> None:
    """The same faults strike a job whose scan is not in its last stage."""
    _lose_pairs(site, Hot(site, findings, "hot-early", scan="early"))


def _lose_pairs(site: Site, job: Hot) -> None:
    job.submit_and_split()
    for place in range(PLACES):
        with job.fault(f"the death of pair {place}, and of those who took its place") as pairs:
            site.kill(*pairs[place % len(pairs)])
            site.empty(pairs[place % len(pairs)][0])
            job.must_move("after the first death")
            for heirs in site.job(job.name).get("pairs", [])[place % len(pairs):][:1]:
                site.kill(*heirs)
    with job.fault("the death of a pair and the leader") as pairs:
        site.kill(*site.random.choice(pairs), site.leader())
    with job.fault("the death of a pair, and of another soon after") as pairs:
        for pair in site.random.sample(pairs, 2):
            site.kill(*pair)
            time.sleep(site.random.uniform(0.2, 1.5))
    with job.fault("the freeze of a pair") as pairs:
        site.send(signal.SIGSTOP, *site.random.choice(pairs))
    with job.fault("the cut of a pair from the rest") as pairs:
        for member in (pair := site.random.choice(pairs)):
            site.network.cut(member, [node for node in site.nodes if node not in pair])
    with job.fault("a restart of all workers, three of them on empty disks"):
        site.kill(*site.workers)
        site.empty(*site.random.sample(site.workers, 3))
        site.up()
    job.finish()


def split_key_changes_members(site: Site, findings: Findings) -> None:
    """Spares replace members that die, freeze, stutter or go deaf. Partners die before, in and after the join."""
    job = Hot(site, findings, "hot-members")
    job.submit_and_split()
    with job.fault("the death of a member of each pair") as pairs:
        site.kill(*(site.random.choice(pair) for pair in pairs))
    for place, pause_s in enumerate(site.random.sample((0.3, 1.5, 5), PLACES)):
        with job.fault(f"the death of a member, and of its partner {pause_s} s later") as pairs:
            first, second = site.random.sample(pairs[place % len(pairs)], 2)
            site.kill(first)
            time.sleep(pause_s)
            site.kill(second)
    with job.fault("the freeze of a member, which wakes as its partner dies") as pairs:
        first, second = site.random.sample(site.random.choice(pairs), 2)
        site.send(signal.SIGSTOP, first)
        time.sleep(site.random.uniform(2, 7))
        site.kill(second)
        site.send(signal.SIGCONT, first)
    with job.fault("the stutter of a member, and the death of its partner") as pairs:
        first, second = site.random.sample(site.random.choice(pairs), 2)
        for sign, pause_s in [(signal.SIGSTOP, 0.4), (signal.SIGCONT, 0.1)] * 2 * STUTTER_S:
            site.send(sign, first)
            time.sleep(pause_s)
        site.kill(second)
    with job.fault("the deafness of a member, and the death of another pair") as pairs:
        deaf, dead = site.random.sample(pairs, 2)
        for node in set(site.nodes) - {deaf[0]}:
            site.network.mute(node, deaf[0])
        time.sleep(site.random.uniform(0, 3))
        site.kill(*dead)
    with job.fault("the death of a member, and of another pair after the join") as pairs:
        joined, dead = site.random.sample(pairs, 2)
        site.kill(joined[0])
        time.sleep(1)
        until(job.pairs, pause_s=0.2)
        site.kill(*dead)
    job.finish()
