"""The judges of holds, keys, groups, timestamps, claims and refusals pass an honest answer, and no doctored one."""

import unittest
from contextlib import suppress
from typing import Callable

from drill.answers import Stamp, judge_claim, judge_group, judge_hold, judge_keyless, judge_refusal, judge_stamp
from drill.findings import Findings, Stuck

HELD = "threw java.lang.IllegalStateException: a trap. `takt skip --name tax 0:50` rejects it"
REFUSED = "it runs a later release of Takt, with protocol 4, and this one has 3"


class DoctoredAnswers(unittest.TestCase):
    def expect(self, promises: set[int], judge: Callable[..., None], *seen: object) -> None:
        findings = Findings()
        with suppress(Stuck):
            judge(findings, *seen)
        self.assertEqual(promises, findings.broken(), seen)

    def test_a_hold_that_names_another_record_or_none(self) -> None:
        self.expect(set(), judge_hold, "tax", HELD, (0, 50))
        self.expect({15, 48}, judge_hold, "tax", HELD, (0, 5))
        self.expect({15, 48}, judge_hold, "tax", "The job waits for its workers", (0, 50))

    def test_a_request_without_a_key_that_is_taken_or_stored(self) -> None:
        self.expect(set(), judge_keyless, [400, 400], 0)
        self.expect({23}, judge_keyless, [200, 200], 40)
        self.expect({23}, judge_keyless, [400, 400], 20)

    def test_a_group_that_was_moved_or_removed(self) -> None:
        self.expect(set(), judge_group, "ours", 100, "100")
        self.expect({26}, judge_group, "ours", 100, "300")
        self.expect({26}, judge_group, "ours", 100, "none")

    def test_a_timestamp_from_the_other_clock(self) -> None:
        at_the_send, at_the_arrival = Stamp(1000, 3000, 1001), Stamp(1000, 3000, 3004)
        self.expect(set(), judge_stamp, "new", True, at_the_arrival)
        self.expect(set(), judge_stamp, "old", False, at_the_send)
        self.expect({56}, judge_stamp, "new", True, at_the_send)
        self.expect({56}, judge_stamp, "old", False, at_the_arrival)

    def test_a_row_before_its_claim_or_without_one(self) -> None:
        self.expect(set(), judge_claim, [1000], [1200, 1100])
        self.expect({57}, judge_claim, [1150], [1200, 1100])
        self.expect({57}, judge_claim, [], [1200, 1100])
        self.expect({57}, judge_claim, [1000], [])

    def test_a_peer_that_is_served_or_not_told_why(self) -> None:
        self.expect(set(), judge_refusal, "a client", False, REFUSED)
        self.expect({55}, judge_refusal, "a client", True, REFUSED)
        self.expect({55}, judge_refusal, "a client", False, "timed out")
