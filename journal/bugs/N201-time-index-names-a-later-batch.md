# N201: A damaged time index can name a later batch of the same time

**How it showed.** The same tester set one bit in a time index whose batches had timestamps in whole seconds. A job with `start=` that second skipped 512 records, and no
broker logged damage.

**Cause.** `TimeGuard` asked only that the named batch has the entry's time, and not that it is the first with it.

**Fix.** It also reads the batches' heads from the entry before, and refuses if one that the search would pass over has reached the wanted time.

**Cost.** A look-up reads those heads too: about one more interval of the index, or more where timestamps stood still. That was not timed.

**Test.** `GuardsTest.aLookUpByTimeBelievesNoIndexThatNamesALaterBatchOfTheSameTime`.
