# N201: A damaged time index can name a later batch of the same time

**How it showed.** The same tester set one bit in a time index whose batches had timestamps in whole seconds. A job with `start=` that second skipped 512 records, and no
broker logged damage.

**Cause.** `TimeGuard` asks only that the named batch has the entry's time, and not that it is the first with it.

**Fix.** None has been tried. The check could begin at the entry before, and refuse if an earlier batch reaches the time.

**Cost.** None.

**Test.** `GuardsTest.aLookUpByTimeBelievesNoIndexThatNamesALaterBatchOfTheSameTime` is expected to fail.
