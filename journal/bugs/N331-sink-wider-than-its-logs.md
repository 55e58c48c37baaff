# N331: a sink that was wider than it had logs lost its gatherers

**How it showed.** By reading, and then in the simulator. No release had it, and no row was wrong. A user's `Logs.width()` may be any number, such as the 16 that 721f7938 capped it at.
With 16 workers and a few logs, the owners then read the blocks themselves, each time after waiting for gatherers that were not there.

**Cause.** Gatherers sit after as many owners as the width. But a worker that has not opened the sink judges by the stored count of logs whether it has a part, and stands by if not.

**Fix.** The width is at most the count of logs that take rows. No log changes its owner by that, since an owner beyond it had none.

**A wrong guess.** The first test had 12 workers and 3 partitions for each output, and passed: there every worker still had a part.

**Test.** `PublishingStageTest.aSinkThatIsWiderThanItHasLogsHasGatherersToo`.
