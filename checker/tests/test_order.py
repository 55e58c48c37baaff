"""The judge of a keyed sink's order refuses doctored records."""

import unittest

from drill.findings import Findings
from drill.order import Step, judge

ACCOUNTS = {(0, 0): 7, (0, 1): 8, (1, 0): 7}


class OrderTest(unittest.TestCase):
    def setUp(self) -> None:
        self.sevens = [Step(7, 1, 2, 0, 0), Step(7, 2, 2, 0, 0), Step(7, 3, 2, 1, 0), Step(7, 4, 2, 1, 0),
                       Step(7, 5, 2, -1, 1000)]
        self.eights = [Step(8, 1, 2, 0, 1), Step(8, 2, 2, 0, 1), Step(8, 3, 2, -1, 1000)]

    def expect(self, *promises: int) -> None:
        findings = Findings()
        judge(findings, ACCOUNTS, {0: self.sevens, 1: self.eights})
        self.assertEqual(findings.broken(), set(promises))

    def test_an_honest_sink(self) -> None:
        self.expect()

    def test_two_rows_of_one_call_swapped(self) -> None:
        self.eights[:2] = self.eights[1::-1]
        self.expect(17)

    def test_a_timer_before_the_rows_that_it_followed(self) -> None:
        self.sevens.insert(0, self.sevens.pop())
        self.expect(17)

    def test_a_key_in_two_partitions(self) -> None:
        self.eights.append(self.sevens.pop())
        self.expect(1, 17)

    def test_a_missing_timer(self) -> None:
        self.eights.pop()
        self.expect(1, 17)
