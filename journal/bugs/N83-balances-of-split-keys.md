# N83: a split key had balances of its own

**How it showed.** One batch gave other tallies with split keys than without. So a hot key whose records threw could fail a job while it was split, and not otherwise, although splitting depends on timing.

**Cause.** A stage's second round numbered its gates apart, so the other keys' sound records paid nothing off there. It could have a gate at its entrance where the stage had none, and sums and handed-out states counted as records.

**Fix.** A second round's gates have the numbers of its stage's (`Gates`), and each record counts once.

**Cost.** A subtraction for each sum, each state that is handed out, and each record that an owner passes on.

**Test.** `ScanTest.aSplitKeysRecordsCountInTheSameBalancesAsTheOthers`.
