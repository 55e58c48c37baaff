# The status did not say that a sink's writes are slow

**Found by** `PublishingTest.theStatusSaysThatSlowWritesKeepTheSinkBehind`, when [the dry run](../decisions/dry-run.md) moved a job's start by a few milliseconds.

**Cause.** A sink that has just fallen behind is not behind for a moment after each write. That cleared the reason, and only the sink's next answer set it again, which is asked for every 10 s.

**Fix.** The last answer is told again as soon as the sink is behind again.
