"""Each test doctors an honest record of the gateway's job, and names the judge that must catch it."""

import tempfile
import unittest
from pathlib import Path

from outside.gate.judge import judge_gate
from outside.gate.loop import partition_of
from outside.verdict import Verdict

from . import honest_gate
from .honest_gate import message, pay, stamp


class DoctoredGate(unittest.TestCase):
    def setUp(self) -> None:
        self.record = honest_gate.files()

    def verdict(self) -> Verdict:
        with tempfile.TemporaryDirectory() as folder:
            honest_gate.write(Path(folder), self.record)
            return judge_gate(Path(folder))

    def caught(self, promise: int, words: str) -> None:
        """The record is honest again afterwards."""
        self.assertRegex("\n".join(self.verdict().notes[promise]), f"BREACH: .*{words}")
        self.setUp()

    def reword(self, name: str, index: int, field: str, old: str, new: str) -> None:
        self.record[name][index][field] = self.record[name][index][field].replace(old, new)

    def test_the_honest_record_passes(self) -> None:
        self.assertFalse(self.verdict().breaches, self.verdict())

    def test_keys_are_hashed_as_by_kafka(self) -> None:
        for key, hashed in ((b"21", -973932308), (b"foobar", -790332482), (b"abc", 479470107)):
            self.assertEqual(hashed & 0x7FFFFFFF, partition_of(key, 1 << 31))

    def test_an_answer_that_is_not_the_committed_row(self) -> None:
        for old, new in (("PASS", "LIMIT"), ("trace=none", "trace=x"), (', "rejects": []', ""),
                         ('"rejects": []', '"rejects": [{}]')):
            self.reword("calls", 0, "answer", old, new)
            self.caught(6, "and the loop has")
        self.record["calls"][0]["place"][2] = 2
        self.caught(6, "and the loop has")

    def test_a_repeat_with_another_answer(self) -> None:
        self.record["calls"].append(honest_gate.call(2))
        self.reword("calls", -1, "answer", "a round sum", "another reason")
        self.caught(6, "another reason.*, after")

    def test_a_record_that_is_stored_twice_or_though_refused(self) -> None:
        self.record["gate-pays"].append(message(6, 5, pay(1, 12)))
        self.caught(6, "in the log 2 times")
        for number in (6, 7, 8, 9):
            self.record["gate-pays"].append(message(6, 5, pay(number, 1)))
            self.caught(6, "though it was refused")

    def test_a_wrong_refusal_or_a_missing_one(self) -> None:
        for index, status in ((5, 422), (0, 404), (5, 500), (7, 200), (8, 200)):
            self.record["calls"][index]["status"] = status
            self.caught(6, f"with {status}")
        self.record["calls"][5]["status"] = 410
        self.caught(6, "though its rows are kept")

    def test_a_call_that_overtakes_an_answer(self) -> None:
        self.record["calls"][0]["sent_ms"] = stamp(3)
        self.caught(6, "began after an answer from batch 2")

    def test_a_stale_or_wrong_state(self) -> None:
        self.record["looks"][0]["answer"] = {"batch": 2, "value": 2}
        self.caught(6, "a caller had an answer from batch 3")
        self.record["looks"][0]["answer"]["value"] = 4
        self.caught(6, "for card 21")

    def test_counters_that_are_not_the_rows(self) -> None:
        self.record["looks"][1]["answer"]["counters"]["rules.PASS"] += 1
        self.caught(6, "and the rows count")
        self.record["looks"][2]["answer"]["decisions"] += 1
        self.caught(6, "the counters of no batch")
        self.record["2.job.json"][0]["counters"]["decisions"] -= 1
        self.caught(6, "the counters end at")

    def test_tokens_with_too_much_or_too_little_power(self) -> None:
        self.record["calls"][-1]["status"] = 504
        self.caught(6, "the revoked token")
        self.record["steering"][3]["status"] = 400
        self.caught(6, "may not POST")
        self.record["calls"][5]["status"] = 401
        self.caught(6, "refused a sound token")

    def test_a_sink_with_a_wrong_row(self) -> None:
        for name in ("sink.decisions.live", "sink.decisions.final"):
            for index, old, new in ((0, "till", "none"), (3, '"fee": -1', '"fee": 3'), (4, '"limit": 5', '"limit": 6')):
                self.reword(name, index, "payload", old, new)
                self.caught(1, "in the place of")
            del self.record[name][0]["headers"]
            self.caught(1, "in the place of")
            self.record[name][0]["key"] = None
            self.caught(1, "in the place of")

    def test_a_sink_that_repeats_or_loses_a_row(self) -> None:
        self.record["sink.decisions.final"].append(self.record["sink.decisions.final"][-1])
        self.caught(1, "twice")
        self.record["sink.decisions.live"].pop()
        self.caught(1, "lacks 1 rows")
        self.record["sink.decisions.final"].pop()
        self.caught(3, "in no output")

    def test_a_sink_out_of_order(self) -> None:
        self.record["sink.decisions.live"].reverse()
        self.caught(2, "after")
        self.record["sink.decisions.final"][0]["partition"] += 1
        self.caught(2, "the key 21 in partition")
        self.record["sink.batches.final"].pop(2)
        self.caught(2, "where batch 2 was due")
        self.record["sink.batches.final"].pop()
        self.caught(2, "ends before")
        self.record["gate-pays"][1]["ts"] = stamp(2)
        self.caught(2, "before its turn")

    def test_input_that_is_lost_or_strange(self) -> None:
        self.record["gate-merchants"].pop()
        self.caught(3, "in the log 0 times")
        self.record["produced"].pop()
        self.caught(3, "never sent")

    def test_an_upgrade_that_is_lost(self) -> None:
        self.reword("sink.decisions.final", 4, "payload", '"code": 1', '"code": 0')
        self.caught(1, "went back to older code")
        self.record["steering"][1]["code"] = 2
        self.caught(1, "after its upgrade")
        self.record["steering"][1]["status"] = 124
        self.caught(1, "did not end")

    def test_a_promotion_that_fails_or_leaves_the_shadows_state_behind(self) -> None:
        self.record["steering"][1] |= {"promotion": True, "status": 1, "answer": "refused"}
        self.caught(1, "was not promoted")
        for weighted, is_right in ((44 + 11 + 12 + 13 + 14 + 15, True), (44 + 15, False)):
            for name in ("sink.decisions.live", "sink.decisions.final"):
                self.reword(name, 4, "payload", '"code": 1', '"code": 1000')
                self.reword(name, 4, "payload", '"weighted": 44', f'"weighted": {weighted}')
            self.assertEqual(is_right, 1 not in self.verdict().breaches)
            self.setUp()

    def test_a_lost_cluster_that_goes_on_or_a_restored_job_that_differs(self) -> None:
        self.record["0.job.json"][0]["state"] = "running"
        self.caught(7, "the cluster that woke is running")
        self.record["0.decisions"][-1]["limit"] = 5000
        self.caught(1, "on cluster 0")
        self.record["1.decisions"][0]["count"] = 1
        self.caught(7, "on cluster 1")
        self.record["calls"][4]["status"] = 504
        self.caught(7, "restored job 2 decided no new call")
        self.record["calls"][2]["status"] = 504
        self.caught(7, "while the store was away")

    def test_a_run_that_tests_too_little(self) -> None:
        self.record["looks"].pop()
        self.caught(6, "no answer for a key's state")
        self.record["calls"].pop()
        self.caught(6, "no token was refused")
        self.record["calls"].pop(5)
        self.caught(6, "so few calls")
        self.record["steering"][4]["bytes"] = 0
        self.caught(1, "0 bytes of state on disk")
