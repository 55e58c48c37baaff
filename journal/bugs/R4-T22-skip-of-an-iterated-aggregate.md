# `takt skip` does nothing when an iteration is held on an aggregate's result

**Found by** the independent test of the core, at c9991584.

**How it showed.** `skip` exited with 0 and printed batch 0. 25 s later nothing was committed, and the status advised the same skip, with a wrong key (50 for 4750). By
the code, `set` and `upgrade` are refused while iteration 0 is held, so only `cancel` is left. Seen in 2 of 2 runs; control, without the aggregate, 0 of 1. The same cause
can fail a job, and each `resume`, with `NumberFormatException: Zero length BigInteger` (3 of 3; with a `String` key 0 of 1).

**To reproduce.** Run `keyBy(..).aggregate(..).iterate(..)`, let the iteration throw an `IllegalStateException` for one sum, and run the skip that the status advises. For
the failure, take a `BigDecimal` key, and throw an `ArithmeticException`, which should only reject, for the aggregate's first result.

**Cause.** Such a record has a firing's partition, so `SkipCheck.current` names it as a `Skip.Firing`. `CacheScan.process` calls only `checkInput`, which
looks at `Skip.Input`. The cache has also put a running number in the place of the path, which `SkipCheck.key` and `SkipCheck.readKey` decode as the key.

**Fix.** Such a record has a third kind of name, `loaded/HASH`, from what the cache keeps: partition, time and running number. It holds in every iteration. A lane now knows
its firing steps by phase, so no iteration decodes a running number as the key of one of the load's steps. The name is new, so no stored batch changes.

**Test.** `SkipTest.anAggregatesResultIsSkippedInEveryIteration` and `anIterationRejectsAnAggregatesResultWhateverItsKey`.
