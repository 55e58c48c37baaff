# An iterative job with small mini-batches escapes the limit on rejects

**Found by** the independent test of the core, at c9991584.

**How it showed.** Broken code left 4.35% of the input out of the model, and the job finished with exit status 0. Over 1%, beyond ten records, should fail it. The rejects
are counted and readable. Seen in 2 of 2 runs; control, with one slice, 0 of 1.

**To reproduce.** Iterate over 10,000 records in 200 slices, for one pass, with an `ArithmeticException` for one record in 23.

**Cause.** `ErrorLedger.admit` starts each iteration without debt, so that a record which is met again is not counted twice. But the slices of one pass have
different records, and each gets its own allowance of ten.

**Fix.** The debts start anew with each pass over the slices, and not with each iteration. They are stored with each commit already, so a fault changes nothing.

**Test.** `ModelTest.theLimitOnRejectsHoldsForAPassOfSmallSlices`.
