"""Rows as a worker would give them if its disk had lost, repeated or mixed up a card's state."""

import unittest

from outside.fraud import Transaction
from outside.outputs import Input
from usage.history import first_difference

INPUTS = [Input(0, 0, offset, Transaction(offset, 1, 5, 9, cents, 1, 1, 1), None)
          for offset, cents in enumerate((100, 200))]
# The squares of 1 to 49, and 50 * 100. Then n * (n + 1) for 1 to 48, 49 * 100 and 50 * 200.
FIRST, SECOND = (0, 0, 0, 1, 40_425 + 5000), (0, 0, 1, 2, 39_200 + 4900 + 10_000)


class DoctoredHistories(unittest.TestCase):
    def test_honest_rows_pass(self) -> None:
        self.assertEqual("", first_difference(INPUTS, [SECOND, FIRST]))

    def test_a_forgotten_history_and_a_lost_or_repeated_row_are_found(self) -> None:
        for rows in ([FIRST, (0, 0, 1, 2, 40_425 + 10_000)], [FIRST], [FIRST, SECOND, SECOND]):
            self.assertTrue(first_difference(INPUTS, rows), rows)
