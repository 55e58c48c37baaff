"""The judges of what a drill saw beside the rows pass an honest answer, and no doctored one."""

import json
import unittest
from contextlib import suppress
from typing import Callable

from drill.answers import (Call, Stamp, Submit, judge_calls, judge_claim, judge_damage, judge_flawed_mirror,
                           judge_group, judge_hold, judge_kept_input, judge_keyless, judge_refusal, judge_secrecy,
                           judge_sound_mirror, judge_stamp)
from drill.findings import Findings, Stuck
from drill.story import Row

HELD = "threw java.lang.IllegalStateException: a trap. `takt skip --name tax 0:50` rejects it"
REFUSED = "it runs a later release of Takt, with protocol 4, and this one has 3"


class DoctoredAnswers(unittest.TestCase):
    def expect(self, promises: set[int], judge: Callable[..., None], *seen: object) -> None:
        findings = Findings()
        with suppress(Stuck):
            judge(findings, *seen)
        self.assertEqual(promises, findings.broken(), seen)

    def test_a_key_with_two_answers_or_a_wrong_one(self) -> None:
        row = Row(4, 0, 9, 2, 7, "", 1, 10, 1)

        def decided(*rows: Row, rejects: tuple[int, ...] = ()) -> str:
            return json.dumps({"totals": [each._asdict() for each in rows],
                               "rejects": [{"batch": 4, "partition": 0, "offset": offset} for offset in rejects]})

        def expect(promises: set[int], *answers: tuple[int, int, str]) -> None:
            calls = [Call(id, "before", "c0", status, body) for id, status, body in answers]
            self.expect(promises, judge_calls, calls, [row], [(4, 0, 10)])

        right, receipt = (2, 200, decided(row)), (3, 200, '{"partition": 0, "first_offset": 11}')
        expect(set(), right, receipt, (4, 200, decided(rejects=(10,))), right, receipt)
        expect({23, 64}, right, (2, 200, decided(row._replace(offset=12))))
        expect({23, 64}, receipt, (3, 200, '{"partition": 0, "first_offset": 12}'))
        expect({23, 64}, right, (2, 410, "{}"))
        for wrong in (decided(row._replace(total=11)), decided(), decided(row, row), decided(rejects=(10,))):
            expect({63}, (2, 200, wrong))
        expect({63}, (4, 200, decided(rejects=(11,))))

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

    def test_an_archive_with_most_of_a_password_or_without_objects(self) -> None:
        self.expect(set(), judge_secrecy, 76, "a-long-password", {"checkpoint": "password=?"})
        self.expect({76}, judge_secrecy, 76, "a-long-password", {"checkpoint": "", "pack": "=long-passwo"})
        self.expect({76}, judge_secrecy, 76, "a-long-password", {})

    def test_a_damaged_object_that_is_used_or_not_named_or_leaves_a_job(self) -> None:
        refused = Submit(1, "blocks/7-40-ab is damaged", False)
        self.expect(set(), judge_damage, "pay/blocks/7-40-ab", refused)
        self.expect({76}, judge_damage, "pay/blocks/7-40-cd", refused)
        self.expect({76}, judge_damage, "pay/blocks/7-40-ab", refused._replace(status=0))
        self.expect({76}, judge_damage, "pay/blocks/7-40-ab", refused._replace(left_a_job=True))

    def test_input_that_is_trimmed_ahead_of_the_archive(self) -> None:
        rows = [Row(batch, 0, 10 * batch, 1, 1, "", 1, 1, 0) for batch in (4, 5, 6)]
        self.expect(set(), judge_kept_input, 5, rows, {(0, 50), (0, 60)})
        self.expect({76}, judge_kept_input, 5, rows, {(0, 60)})
        self.expect({76}, judge_kept_input, 7, rows, set())

    def test_a_flawed_mirror_that_is_taken_or_named_wrongly(self) -> None:
        refused = Submit(1, "partition 1 of topic 'far' lacks the record at the job's place, its offset 50.", False)
        self.expect(set(), judge_flawed_mirror, (1, 50), refused)
        self.expect({77}, judge_flawed_mirror, (1, 5), refused)
        self.expect({77}, judge_flawed_mirror, (0, 50), refused)
        self.expect({77}, judge_flawed_mirror, (1, 50), refused._replace(status=0, left_a_job=True))

    def test_a_sound_mirror_that_is_refused_or_names_another_batch(self) -> None:
        taken = Submit(0, "Batches up to 39 are final. From batch 40 on, decisions are made again", True)
        self.expect(set(), judge_sound_mirror, 40, taken)
        self.expect({77}, judge_sound_mirror, 39, taken)
        self.expect({77}, judge_sound_mirror, 40, taken._replace(said="far: submitted"))
        self.expect({77}, judge_sound_mirror, 40, taken._replace(status=1))
