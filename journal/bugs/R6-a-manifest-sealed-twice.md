# With pairs, the log could have a batch twice

**How it showed.** In `testing/sim/run --pairs 7022` at 03d9843d, two publishers waited for good for a block of batch 50, "of which no worker in reach has a copy". The block had its copies, and gatherers answered every ask.
Each publisher had two passes over batch 50. They shared one entry in `Gatherers`, so the first to end made the other deaf. A reader of that page gets the batch twice, so this was a wrong answer and not only a stop.

**Wrong guess.** The log's message came just after the block's maker had retired, and so the retirement was blamed. The wait had begun four seconds earlier, and the damage was done eleven seconds before, in an attempt that was long over.

**Cause.** A member that joins the root reads the log's last manifest, to learn the cuts and the carry, and its `LogWriter` passes that on as new. A joiner is the second as a rule, and seals nothing.
But a misled member joins anew by itself, and with the leader frozen it was still the first. Its `LogSealer` read the tail, was told of the last manifest again, and sealed both copies into a page.
No judge saw it, since the simulator's reader was ahead of the seal, and its audit comes after the sink is done.

**Fix.** A committer that joins starts its sealer only after that first reading, as one that becomes the first does. And a sealer stores no page unless its manifests are exactly those of the tail.

**Test.** `PairedBatchesTest.aFirstCommitterThatJoinsAnewSealsEachBatchOnce`. Without the fix, a reader at batch 22 gets batch 21.

**Seed 5338** at f83d2bf2 was no stop. One batch had 5,218 rows for a publisher with 2,000 bytes of memory, and had made 362 passes when time ran out. A gatherer took each pass's ask for one that had crossed its last answer, so each waited 100 ms.
e781f6a9 had mended that, and `LargePublishingTest.aFurtherPassWaitsForNoTimer` now fails without it.
