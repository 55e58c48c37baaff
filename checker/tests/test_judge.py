"""A check that cannot fail shows nothing: each test doctors an honest record in one way."""

import json
import re
import shutil
import tempfile
import unittest
from pathlib import Path
from typing import Callable

from outside.fraud import DEFAULT_WEIGHTS, Scorer, Transaction
from outside.inputs import Logged, cut_into_batches, judge_acknowledgements, judge_stalls, stamped_by_a_wrong_clock
from outside.judge import judge, judge_run
from outside.order import judge_order_of_arrival, judge_order_of_sight
from outside.outputs import Input, plain_loop
from outside.record import entries, times_of
from outside.tally import tallies, versions
from outside.verdict import Verdict

from . import honest

Edit = Callable[[list[bytes]], list[bytes]]

ROW_FILES = [f"{stem}.decisions.{reading}" for stem in ("check-kafka", "check-store", "sink")
             for reading in ("live", "final")]
BATCH_FILES = [name.replace("decisions", "batches") for name in ROW_FILES]


def duplicate(lines: list[bytes]) -> list[bytes]:
    return lines[:21] + lines[20:]


def drop(lines: list[bytes]) -> list[bytes]:
    return lines[:20] + lines[21:]


def swap(lines: list[bytes]) -> list[bytes]:
    return lines[:20] + [lines[21], lines[20]] + lines[22:]


def replace(pattern: bytes, replacement: bytes) -> Edit:
    """Changes the first match only."""
    return lambda lines: re.sub(pattern, replacement, b"".join(lines), count=1).splitlines(keepends=True)


def delay(first_ms: int, last_ms: int) -> Edit:
    def edit(lines: list[bytes]) -> list[bytes]:
        reads = (map(int, line.split()) for line in lines)
        return [b"%d %d\n" % (ms + 400 * (first_ms <= ms < last_ms), end) for ms, end in reads]
    return edit


class DoctoredRecords(unittest.TestCase):
    def broken(self, pattern: str, edit: Edit) -> set[int]:
        with tempfile.TemporaryDirectory() as folder:
            honest.write(Path(folder))
            for path in Path(folder).glob(pattern):
                path.write_bytes(b"".join(edit(path.read_bytes().splitlines(keepends=True))))
            return set(judge(Path(folder), timing_binds=True).breaches)

    def expect(self, promise: int, names: list[str], edit: Edit) -> None:
        for name in names:
            with self.subTest(name):
                self.assertIn(promise, self.broken(name, edit))

    def test_an_honest_record_passes(self) -> None:
        self.assertEqual(set(), self.broken("faults", list))

    def test_a_job_that_had_to_be_resumed_is_found(self) -> None:
        self.expect(5, ["faults"], replace(b'"what"', b'"breach": "it had failed", "what"'))

    def test_a_worker_that_does_not_end_well_on_sigterm_is_found(self) -> None:
        for edit in (replace(b'"status": 0', b'"status": 143'), replace(b'"status": 0', b'"status": null'),
                     replace(b"39900", b"109900"), replace(b"leaving; moving", b"lost; rebuilding")):
            self.expect(5, ["terminations"], edit)

    def test_a_producer_that_is_held_while_ingest_stores_is_found(self) -> None:
        for silent_s, status, fault_s, is_broken in ((40, 200, 0, True), (20, 200, 0, False),
                                                     (40, 503, 0, False), (40, 200, 35, False)):
            produced = [{"in_flight": in_flight, "answered_ms": 1000 * second,
                         "error": -(in_flight == 1 and 10 <= second < 10 + silent_s)}
                        for second in range(60) for in_flight in (1, 5)]
            verdict, ingests = Verdict(), [{"answered_ms": 1000 * second, "status": status} for second in range(60)]
            judge_stalls(verdict, produced, ingests, [{"at_ms": 10_000, "until_ms": 10_000 + 1000 * fault_s}])
            self.assertEqual(is_broken, bool(verdict.breaches), (silent_s, status, fault_s))

    def test_a_duplicate_is_found(self) -> None:
        self.expect(1, ROW_FILES, duplicate)
        self.expect(2, BATCH_FILES, duplicate)

    def test_a_gap_is_found(self) -> None:
        self.expect(2, ROW_FILES + BATCH_FILES, drop)

    def test_a_missing_end_is_found(self) -> None:
        self.expect(2, ROW_FILES + BATCH_FILES, lambda lines: lines[:-1])

    def test_swapped_batches_are_found(self) -> None:
        self.expect(2, ROW_FILES + BATCH_FILES, swap)

    def test_a_changed_score_is_found(self) -> None:
        self.expect(1, ROW_FILES, replace(rb'\d(,APPROVE|, "decision": "APPROVE)', rb"999\1"))

    def test_a_changed_digest_is_found(self) -> None:
        self.expect(1, BATCH_FILES, replace(rb"\b[0-9a-f]{16}\b", b"0123456789abcdef"))

    def test_a_commit_time_that_changes_after_a_restart_is_found(self) -> None:
        self.expect(1, ["check-store.batches.final"], replace(b",2009\n", b",2010\n"))

    def test_a_changed_reject_is_found(self) -> None:
        self.expect(1, ["check-kafka.rejects.live", "sink.rejects.final"], replace(b"/w==", b"/g=="))

    def test_a_lost_acknowledged_record_is_found(self) -> None:
        self.expect(3, ["check-kafka.input"], drop)
        self.expect(3, ["check-kafka.input"], lambda lines: lines[:-1])

    def test_a_record_acknowledged_without_an_offset_must_be_in_its_partition(self) -> None:
        place = b'"partition": 0, "offset": 20,'
        self.assertEqual(set(), self.broken("produced", replace(place, b'"partition": 0, "offset": -1001,')))
        self.expect(3, ["produced"], replace(place, b'"partition": 1, "offset": -1001,'))

    def test_a_logged_record_without_output_is_found(self) -> None:
        live_and_final = "check-kafka.decisions.*[el]"
        self.expect(3, [live_and_final], drop)

    def test_a_refused_record_in_the_log_is_found(self) -> None:
        self.expect(3, ["http"], lambda lines: [
            line.replace(b'"status": 200', b'"status": 429') if b"ingest" in line else line for line in lines])

    def test_a_repeated_request_with_another_answer_is_found(self) -> None:
        self.expect(3, ["http"], replace(rb'first_offset\\": 399', rb'first_offset\\": 398'))
        self.expect(3, ["http"], replace(b'"status": 200', b'"status": 422'))

    def test_a_backfill_that_cuts_otherwise_is_found(self) -> None:
        self.expect(1, ["check-backfill.batches"], replace(b"\n20,1,", b"\n20,2,"))
        self.expect(2, ["check-backfill.batches"], lambda lines: lines[:-1])

    def test_a_row_that_was_sent_after_a_later_batch_is_found(self) -> None:
        self.expect(2, ["sink.rejects.final", "shards.bursts.final"], replace(b"^0 0 0 ", b"0 0 5 "))

    def test_a_run_whose_producer_gave_up_does_not_pass(self) -> None:
        self.expect(3, ["produced"], lambda lines: lines[:99] + [
            line.replace(b'"error": 0', b'"error": 45') for line in lines[99:]])

    def test_a_repeat_in_the_log_is_a_breach_even_under_its_producers_new_epoch(self) -> None:
        log = {(0, offset): Logged(0, value) for offset, value in enumerate([b"a", b"a", b"b"])}
        ingest = {"body": "b", "status": 200, "answer": '{"partition": 0, "first_offset": 2, "last_offset": 2}'}
        for in_flight, renamed_ms in ((5, 20), (5, 5), (5, 2000), (1, 20)):
            verdict = Verdict()
            sent = {"value": "a", "error": 0, "partition": 0, "offset": 1, "due_ms": 10, "answered_ms": 30,
                    "in_flight": in_flight}
            judge_acknowledgements(verdict, log, [sent], [ingest], [{"at_ms": renamed_ms, "in_flight": in_flight}])
            self.assertEqual(1, verdict.breaches[3])

    def test_only_a_timestamp_from_a_wrong_clock_may_be_ignored(self) -> None:
        log = {(0, 0): Logged(5000, b"{}"), (0, 1): Logged(150, b"b")}
        for skewed, batch, late, broken in ((True, 1, 0, ""), (False, 1, 0, "2"), (True, 0, 0, "2"),
                                            (True, 51, 1, "1"), (False, 50, 1, "1")):
            verdict = Verdict()
            cut_into_batches(verdict, log, [f"{batch},0,0,", f"{batch},0,1,"], 0, late, {b"{}"} if skewed else set())
            self.assertEqual(broken, "".join(map(str, verdict.breaches)))

    def test_a_wrong_clock_excuses_only_later_timestamps_that_are_ahead(self) -> None:
        stamps = {"before": (0, 5000), "right": (2000, 2050), "behind": (2000, 0), "ahead": (2000, 2300)}
        log = {(0, offset): Logged(stamps[body][1], body.encode()) for offset, body in enumerate(stamps)}
        ingests = [{"body": body, "sent_ms": ms, "answered_ms": ms + 60} for body, (ms, _) in stamps.items()]
        self.assertEqual({b"ahead"}, stamped_by_a_wrong_clock(log, ingests, [{"at_ms": 1000, "skew_ms": 5000}]))
        self.assertEqual(set(), stamped_by_a_wrong_clock(log, ingests, [{"at_ms": 1000}]))

    def test_a_timer_or_window_that_is_lost_or_repeated_is_found(self) -> None:
        files = ["check-timed.bursts.*[el]", "check-timed.sales.*[el]", "shards.bursts.final"]
        self.expect(1, files, drop)
        self.expect(1, files, duplicate)
        self.expect(1, ["check-timed.windows-late.*[el]"], lambda lines: lines[:1])

    def test_a_shard_out_of_order_is_found(self) -> None:
        self.expect(2, ["shards.bursts.final", "shards.batches.final"], swap)

    def test_a_row_that_arrives_a_millisecond_after_a_later_batch_or_its_marker_is_found(self) -> None:
        def broken(*records: tuple[int, int, dict[str, int]]) -> bool:
            with tempfile.NamedTemporaryFile("w") as topic:
                topic.writelines(f"{partition} 0 {ms} {json.dumps(value)}\n" for partition, ms, value in records)
                topic.flush()
                verdict = Verdict()
                judge_order_of_arrival(verdict, [Path(topic.name)], 0)
                return 2 in verdict.breaches

        for follower in ({"batch": 8}, {"batch": 7, "last_batch": 7}):
            self.assertFalse(broken((0, 100, {"batch": 7}), (1, 105, {"batch": 7}), (2, 105, follower)))
            self.assertTrue(broken((0, 100, {"batch": 7}), (1, 106, {"batch": 7}), (2, 105, follower)))
        self.expect(2, ["shards.bursts.final", "sink.decisions.final"],
                    replace(rb"^(\d+ \d+) \d+", rb"\1 9999999999999"))

    def test_a_row_that_the_gate_lets_through_a_millisecond_early_is_found(self) -> None:
        def broken(follower: dict[str, int], seen_ms: int) -> bool:
            with tempfile.TemporaryDirectory() as folder:
                final, live = Path(folder, "sink.final"), Path(folder, "sink.live")
                ahead = f"1 0 100 {json.dumps(follower)}\n"
                final.write_text(ahead + '0 0 105 {"batch": 7}\n')
                live.write_text(final.read_text())
                times_of(live).write_text(f"{seen_ms} {len(ahead)}\n200 {live.stat().st_size}\n")
                verdict = Verdict()
                self.assertEqual(1, judge_order_of_sight(verdict, [final], 0))
                return 2 in verdict.breaches

        for follower in ({"batch": 8}, {"batch": 7, "last_batch": 7}):
            self.assertFalse(broken(follower, 105))
            self.assertTrue(broken(follower, 104))

    def test_a_run_that_was_to_have_pairs_and_mostly_had_none_is_found(self) -> None:
        def broken(paired: list[str]) -> bool:
            with tempfile.TemporaryDirectory() as folder:
                honest.write(Path(folder))
                for name, key, value in (("summary.json", "twin", "on"), ("faults", "paired", paired)):
                    noted = [json.dumps({**entry, key: value}) + "\n" for entry in entries(Path(folder, name))]
                    Path(folder, name).write_text("".join(noted))
                return 5 in judge_run(Path(folder), True).breaches

        self.assertFalse(broken(["check-kafka", "check-store", "check-gate"]))
        self.assertTrue(broken(["check-kafka", "check-store"]))

    def test_a_batch_unlike_that_of_a_run_without_faults_is_found(self) -> None:
        self.expect(1, ["check-timed.calm"], replace(b"00000014,", b"00000015,"))

    def test_each_build_answers_for_its_own_batches_and_may_add_one_revision(self) -> None:
        def broken(revision: int, doctored: str, refusal: str = "add accept=lost_cuts") -> set[int]:
            with tempfile.TemporaryDirectory() as name:
                folder = Path(name)
                honest.write(folder)
                revisions = {"check-kafka": 0, "check-timed": 0, "check-fit": 0, "check-tally": 0}
                (folder / "made-by.json").write_text(json.dumps({"takt": "old", "revisions": revisions}))
                summary = json.loads((folder / "summary.json").read_text())
                (folder / "summary.json").write_text(json.dumps(summary | {"has_transactions": True}))
                (folder / "refused.json").write_text(json.dumps({"status": 1, "stderr": refusal}))
                shutil.copy(folder / "check-timed.calm", folder / "check-timed.calm-before")
                for file, edit in (("status.json", replace(b'"revision": 1', b'"revision": %d' % revision)),
                                   (f"check-timed.{doctored}", replace(b"00000014,", b"00000015,"))):
                    (folder / file).write_bytes(b"".join(edit([(folder / file).read_bytes()])))
                return set(judge(folder, timing_binds=True).breaches)

        self.assertEqual(set(), broken(2, "calm"))
        self.assertEqual({1}, broken(2, "calm-before"))
        self.assertEqual({1}, broken(3, "calm"))
        self.assertEqual({1}, broken(0, "calm"))
        self.assertEqual({1}, broken(2, "calm", refusal="another error"))

    def test_a_wrong_or_missing_model_is_found(self) -> None:
        self.expect(1, ["check-fit.model.*[el]"], replace(rb"(\n30,1,-?\d\.\d{5})\d*", rb"\1"))
        self.expect(2, ["check-fit.model.*[el]"], drop)

    def test_a_confirmed_upgrade_that_is_lost_is_found(self) -> None:
        self.expect(1, ["status.json"], replace(b'"revision": 1', b'"revision": 0'))

    def test_state_that_an_upgrade_changed_is_found(self) -> None:
        tallies = ["check-tally.tallies.*[el]"]
        self.expect(1, tallies, replace(rb"(\n2\d\d,0,\d+,1,\d+,\d+,)1", rb"\g<1>0"))
        self.expect(1, tallies, drop)

    def test_code_that_changes_without_an_upgrade_or_drops_a_field_is_found(self) -> None:
        self.expect(1, ["check-tally.replay"], replace(b"150,1,0,1", b"150,1,0,0"))
        self.expect(1, ["steering"], replace(b'"status": 1', b'"status": 0'))

    def test_a_replay_or_an_exports_job_that_differs_or_ends_early_is_found(self) -> None:
        files = ["check-kafka.replay", "export-check-timed.batches", "export-check-timed.replay"]
        self.expect(1, files, replace(rb"\b[0-9a-f]{16}\b", b"0123456789abcdef"))
        self.expect(1, ["check-fit.replay", "restoreds"], lambda lines: lines[:-1])

    def test_a_row_that_one_of_two_sinks_lacks_or_repeats_is_found(self) -> None:
        for edit in (drop, duplicate):
            self.expect(1, ["pair.counts.final", "pair.tenths.final", "check-pair.counts.final"], edit)

    def test_an_overtaken_reader_that_is_not_told_is_found(self) -> None:
        self.expect(2, ["overtaken.json"], replace(b'"status": 1', b'"status": 0'))
        self.expect(2, ["overtaken.json"], replace(b"is 100", b"is 50"))
        self.expect(2, ["check-brief.overtaken"], drop)

    def test_output_that_is_removed_early_or_silently_is_found(self) -> None:
        self.expect(1, ["probes"], replace(b"21000", b"19000"))
        self.expect(2, ["probes"], replace(b'"from_batch": 10', b'"from_batch": 9'))

    def test_two_leaders_of_one_epoch_are_found(self) -> None:
        self.expect(4, ["http"], replace(rb'(epoch\\": )4', rb"\g<1>3"))

    def test_a_takeover_with_a_lower_epoch_is_found(self) -> None:
        self.expect(4, ["http"], replace(rb'(epoch\\": )4', rb"\g<1>2"))

    def test_a_missing_takeover_is_found(self) -> None:
        self.expect(4, ["http"], lambda lines: lines[:-1])
        self.expect(4, ["faults"], replace(b"kill a", b"full-disk a"))

    def test_a_confirmed_change_that_is_lost_is_found(self) -> None:
        self.expect(4, ["http"], replace(rb'(from_batch\\": )50', rb"\g<1>49"))

    def test_slow_output_is_found(self) -> None:
        times = ["sink.decisions.live.times", "check-store.decisions.live.times"]
        self.expect(5, times, delay(16_000, 16_500))
        self.expect(5, times, delay(20_000, 31_000))
        self.assertEqual(set(), self.broken(times[0], delay(20_000, 29_000)))


class PlainLoop(unittest.TestCase):
    def test_a_tally_outlasts_upgrades_and_throws_and_then_expires(self) -> None:
        payments = ((0, 1), (1, 50), (2, 1), (401, 1), (801, 1))
        inputs = [Input(batch, 0, 0, Transaction(1, 1, 5, 9, cents, 1, 1, 1), None) for batch, cents in payments]
        self.assertEqual([["0,0,0,0,9,1,0,0"], ["2,0,0,1,9,2,1,0"], ["401,0,0,2,9,3,4,1"], ["801,0,0,2,9,1,3,2"]],
                         list(tallies(inputs, {2: 1, 401: 2, 801: 2}, 801).values()))

    def test_a_revision_keeps_its_version_only_if_it_was_sent_the_first_code_again(self) -> None:
        for by_revision, again, is_broken in (((0, 0, 2), {1}, False), ((0, 0, 2), {2}, True),
                                              ((0, 2, 2), {2}, True), ((2, 0, 3), {1}, True)):
            verdict, rows = Verdict(), [f"{batch},0,0,{version}" for batch, version in enumerate(by_revision)]
            versions(verdict, rows, {0: 0, 1: 1, 2: 2}, None, again)
            self.assertEqual(is_broken, bool(verdict.breaches), by_revision)

    def test_the_first_code_may_not_follow_a_revision_that_gave_no_rows(self) -> None:
        for again, is_broken in (({2}, True), ({1, 2}, False)):
            verdict = Verdict()
            versions(verdict, ["0,0,0,0", "2,0,0,0", "3,0,0,2"], {0: 0, 1: 1, 2: 2, 3: 3}, None, again)
            self.assertEqual(is_broken, bool(verdict.breaches), again)

    def test_scores_are_those_worked_out_from_the_definition(self) -> None:
        scorer = Scorer()
        first = Transaction(1, 1000, 5, 9, 100, 5411, 250, 0)
        # 20000 + 3500 * 10 + 900 * 1
        self.assertEqual((55, "APPROVE"), scorer.score(0, first, DEFAULT_WEIGHTS))
        # 20000 + 55000 + 3500 * 100 + 280000 - 35000 + 45000 + 110000 + 400 * 45 + 900 * 2
        second = first._replace(time_ms=2000, amount_cents=5000, mcc=7995, country=840, channel=2)
        self.assertEqual((844, "DECLINE"), scorer.score(0, second, DEFAULT_WEIGHTS))

    def test_the_digest_is_one_that_a_real_cluster_gave(self) -> None:
        inputs = [Input(19, 0, 0, Transaction(1, 1, 1, 1, 5, 1, 1, 1), None), Input(19, 1, 0, None, b"\xff")]
        job = {"parameters": [{"from_batch": 0, "json": "[1,2,3,4,5,6,7,8,9]"}]}
        self.assertEqual("f596bd8a7f45ff4f", plain_loop(inputs, job).digest(19))
