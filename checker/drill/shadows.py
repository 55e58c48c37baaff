"""Drills of a shadow whose topic is older than its live job."""

import re
import time
from dataclasses import replace

from .account import Account
from .answers import Submit
from .findings import Findings, until
from .site import Site
from .story import View, judge


def records_before_the_live_job(site: Site, findings: Findings) -> None:
    """Such a shadow is refused. One leaves them out as told, and one accepts them and is promoted after two kills."""
    job = Account(site, findings, "elder", 3)
    job.feeder.burst(3000)
    time.sleep(2)
    job.begin_at_the_end()
    job.submit(*job.source(start="latest"), *job.sink(), seen="long")

    def shadow(name: str, **options: object) -> Submit:
        result = site.call("submit", "--name", name, site.jar, *job.source(**options), "--shadow-of", job.name,
                           *job.option_words())
        return Submit(result.returncode, result.stderr, bool(site.job(name)))

    with job.feeder.feeding():
        job.moves()
        refused = shadow("whole")
        start = re.search(r"3,000 records.* start=(\S+).*accept=early_records", refused.said)
        findings.insist((51,), refused.is_refused() and start, f"early records are not refused by name: {refused}")
        assert start
        for submit in (shadow("later", start=start[1]), shadow("whole", accept="early_records")):
            findings.insist((51,), not submit.status, f"the refusal's way on is refused: {submit}")
        site.kill(site.random.choice(site.workers), until(site.leader))
        site.up()
        job.must_move((41,), "beside its shadows")
        findings.insist((41,), job.reaches("committed_batch", job.status()["committed_batch"], "whole"),
                        f"the shadow stays behind: {job.standing('whole')}")
        job.must("promote", name="whole", promises=(35,))
        first = job.status("whole")["committed_batch"] + 1
        job.must_move((35,), "after the promotion")
    job.drain((35,), "later")
    job.drain((35,))
    live, rejects = job.rows(), job.rejects()
    findings.require((1, 17), job.published() == sorted(live), "the sink has other rows than the store")
    job.read_store("later")
    due = job.judge((11,))
    findings.require((11,), sorted(row for row in live if row.batch < first) == [r for r in due if r.batch < first],
                     "the live job differs from the shadow that began with it")
    promoted = View("the shadow, and then its live job", job.rows("whole") + [r for r in live if r.batch >= first])
    rejects = job.rejects("whole") + [reject for reject in rejects if reject[0] >= first]
    judge(findings, replace(job.story, starts={}, views=[promoted], rejects=rejects), (35,))
