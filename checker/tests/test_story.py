"""The drills' judge must refuse each doctored story. The honest one is worked out by hand."""

import unittest

from drill.findings import Findings
from drill.story import Closed, Pay, Revision, Row, Sent, Setting, Story, View, judge, judge_windows

OWN = 99
PAYS = {(0, 0): Pay(1, 0, 7, 999), (0, 1): Pay(2, 100, 7, 10), (1, 0): Pay(3, 200, 7, -1), (0, 2): Pay(4, 300, 7, 20),
        (1, 1): Pay(5, 400, 7, 30, 5, "007"), (1, 2): Pay(6, 2500, 7, 40), (0, 3): Pay(7, 90_000, 8, 1)}
ROWS = [Row(0, 0, 1, 2, 7, "", 1, 10, 1), Row(1, 0, 2, 4, 7, "", 1, 33, 2), Row(2, 1, 1, 5, 7, "007", 2, 101, 3),
        Row(5, 0, 3, 7, 8, "", 4, 7, 1), Row(5, 1, 2, 6, 7, "", 4, 264, 1)]


def honest() -> Story:
    """The job begins after one record, gets a model and new code, and while stopped drops `seen` and adds it again."""
    return Story(
        sent=[Sent(pay, str(pay.id), place) for place, pay in PAYS.items()] + [Sent(Pay(8, 0, 7, 1), "8", None, True)],
        log=[(*place, str(pay.id)) for place, pay in PAYS.items()], starts={0: 1},
        revisions=[Revision(1, "long", False, 0, 0), Revision(2, "long", False, None, 5),
                   Revision(3, "no", False, 4, 6), Revision(4, "long", False, 4, 6)],
        settings=[Setting("model", 3, 1)], rejects=[(0, 1, 0)],
        views=[View("store", list(ROWS)), View("sink", list(ROWS), (1, 17)), View("restored", ROWS[2:], (37,), 2)])


class DoctoredStories(unittest.TestCase):
    def setUp(self) -> None:
        self.story = honest()
        self.store, self.sink, self.restored = (view.rows for view in self.story.views)

    def expect(self, *promises: int) -> None:
        findings = Findings()
        judge(findings, self.story, (OWN,))
        self.assertLessEqual(set(promises), findings.broken())
        self.assertEqual(bool(promises), bool(findings.breaches), findings.breaches)

    def change_everywhere(self, index: int, row: Row) -> None:
        self.store[index] = self.sink[index] = self.restored[index - 2] = row

    def test_the_honest_story_passes(self) -> None:
        self.expect()

    def test_a_copy_with_a_value_that_was_set_after_it_was_taken(self) -> None:
        self.story.views.append(View("copy", ROWS[1:], (37,), 1, settings=0))
        self.expect(37)
        totals = (30, 95, 4, 255)
        self.story.views[-1].rows[:] = [row._replace(total=total) for row, total in zip(ROWS[1:], totals)]
        self.expect()

    def test_a_story_without_rows_tests_nothing(self) -> None:
        self.story = Story(views=[View("store", [])])
        self.expect(1)

    def test_history_that_was_trimmed(self) -> None:
        del self.story.log[0]
        self.expect(4, OWN)

    def test_a_record_that_changed_in_the_log(self) -> None:
        self.story.log[1] = (0, 1, "other")
        self.expect(4)

    def test_a_refused_record_in_the_log(self) -> None:
        self.story.log.append((1, 3, "8"))
        self.expect(22)

    def test_a_record_twice_in_the_log(self) -> None:
        self.story.log.append((1, 3, "6"))
        self.expect(25)

    def test_two_records_acknowledged_at_one_offset(self) -> None:
        self.story.sent.insert(0, Sent(Pay(9, 0, 7, 1), None, (0, 1)))
        self.expect(4)

    def test_a_record_without_a_row(self) -> None:
        del self.store[3], self.sink[3], self.restored[1]
        self.expect(4, OWN)

    def test_history_that_was_read(self) -> None:
        self.store.insert(0, Row(0, 0, 0, 1, 7, "", 1, 999, 1))
        self.expect(1)

    def test_a_row_twice_in_the_sink(self) -> None:
        self.sink.insert(1, ROWS[0])
        self.expect(1, OWN)

    def test_a_sink_that_lacks_its_first_rows(self) -> None:
        del self.sink[0]
        self.expect(1, OWN)

    def test_rows_that_came_again_after_new_ones(self) -> None:
        self.sink.append(self.sink.pop(0))
        self.expect(3)

    def test_a_batch_out_of_its_order_of_origin(self) -> None:
        self.sink[3:] = ROWS[:2:-1]
        self.expect(17)

    def test_a_restored_job_with_other_rows(self) -> None:
        self.restored[0] = ROWS[2]._replace(total=102)
        self.expect(37)

    def test_a_dropped_state_that_came_back(self) -> None:
        self.change_everywhere(4, ROWS[4]._replace(seen=4))
        self.expect(1, OWN)

    def test_a_text_that_became_a_number(self) -> None:
        self.change_everywhere(2, ROWS[2]._replace(ref="7"))
        self.expect(1, OWN)

    def test_a_parameter_from_another_batch(self) -> None:
        self.story.settings[0] = Setting("model", 3, 2)
        self.expect(1, OWN)

    def test_old_code_after_a_confirmed_upgrade(self) -> None:
        self.story.revisions[1] = Revision(2, "long", False, None, 4)
        self.expect(35)

    def test_a_reject_twice(self) -> None:
        self.story.rejects *= 2
        self.expect(15)

    def test_a_skipped_record_that_has_its_row(self) -> None:
        self.story.skipped.append((0, 3))
        self.expect(1, 15, 17, 37, OWN)

    def reject_the_record_of_account_8(self) -> None:
        del self.store[3], self.sink[3], self.restored[1]
        self.story.rejects.append((5, 0, 3))

    def test_a_skipped_record_that_is_a_reject_passes(self) -> None:
        self.reject_the_record_of_account_8()
        self.story.skipped.append((0, 3))
        self.expect()

    def test_a_sound_record_that_an_outage_rejected(self) -> None:
        self.reject_the_record_of_account_8()
        self.expect(15)

    def test_a_skipped_record_whose_effect_stays(self) -> None:
        del self.store[1], self.sink[1]
        self.story.rejects.append((1, 0, 2))
        self.story.skipped.append((0, 2))
        self.expect(1, OWN)

    def test_a_skip_that_a_job_from_an_export_forgot(self) -> None:
        self.reject_the_record_of_account_8()
        self.story.skipped.append((0, 3))
        self.restored.insert(1, ROWS[3])
        self.expect(37)

    def test_two_jobs_that_both_filled_the_sink(self) -> None:
        self.sink[2:] = sorted(ROWS[2:] * 2)
        self.expect(1, OWN)


class DoctoredWindows(unittest.TestCase):
    closed = [Closed(7, 0, 4, 2, 5), Closed(7, 2000, 1, 6, 6)]

    def broken(self, got: list[Closed], late: set[tuple[int, int]], last_close_ms: int = 3000) -> set[int]:
        findings = Findings()
        judge_windows(findings, honest(), {0: 500, 1: 600, 2: 700, 5: last_close_ms}, late, got)
        return findings.broken()

    def test_honest_windows_pass(self) -> None:
        self.assertFalse(self.broken(self.closed, set()))
        self.assertFalse(self.broken(self.closed[:1], {(1, 2)}, 12_500))

    def test_a_merge_out_of_order(self) -> None:
        self.assertIn(14, self.broken([Closed(7, 0, 4, 2, 4), self.closed[1]], set()))

    def test_a_window_that_never_closes(self) -> None:
        self.assertIn(14, self.broken(self.closed[:1], set()))

    def test_a_late_record_within_the_lag(self) -> None:
        self.assertIn(14, self.broken(self.closed[:1], {(1, 2)}, 12_499))
