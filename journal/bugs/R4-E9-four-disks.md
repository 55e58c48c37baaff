# E9: four lost disks took the state of an old job (open)

**Found by** the review of the known bugs.

**How it showed.** A job older than its retention lost four disks of six, and stood with "lost and cannot be made again". Its input and lineage were whole.

**Cause.** The lineage has five copies, but is trimmed to the oldest anchors. Those had three copies on each side, and four disks can hold a triple of each.

## Three attempts, all taken back

All outlast four disks in the simulator. They differ in what they cost the drills, whose bounds stayed.

| design | result |
| --- | --- |
| Writers store five copies of the second side ("Try having writers store five copies of the second side") | 3 of 786 tests of the simulator failed. After a freeze on crowded cores, 0 of 3 seeds caught up in 10 s, against 2 of 3 before. A surge's lag lasted too long, and a worker's arrival made batches late. A smaller buffer in `SegmentWriter` did bring the peak of buffers from 205 to 177 KB. |
| Writers store three, and repair adds two ("Try having repair make two more copies of the whole second side") | Those three pass. But the worst latency of a restart on crowded cores rose from 288-334 ms to 365-544 ms in six seeds, against a bound of 400. |
| Repair adds them only to what lasts ("Give lasting checkpoints of the second side five copies") | 1 of 834 tests of the simulator failed: `CrowdedCoresTest.aRestartMakesNoBatchLate`. The six seeds had 449-1,320 ms. The store's tests passed. |

## The last attempt

At level 5 a shelf of the second side has *keepers*: its holders and further workers, up to the lineage's five, spares included. Writers and `DiskDoubts` know only the holders, so [K1's proof](K1-three-disks-took-both-sides.md) stands, and the upgrade moves no copy.
Repair brings a chunk to the keepers once it is an anchor's in a job whose output expires, or its segment is a minute old. The second side always keeps a state that is older than the retention, so repair has had that long.

In the simulator, jobs outlasted four disks on 5, 6 and 8 workers, with only spares left, twice while stopped, and after the level rose.
In one run on real processes, four folders of six workers were emptied under a job with a retention of 15 s. It had committed 50 more batches after 10 s, and its output was read.

**Why it was taken back.** A plain restart made batches late in all six seeds. We blamed the copying of anchors, and halved its pace, and then put it off until output expires. That guess was wrong: the numbers hardly differed between those two.
The cause was in `PendingReplicas.place`. A keeper that became a holder kept its debt, so it got neither the hurry nor the grace of a new holder.
The commit "Try the further copies with a keeper's debt mended" has that fix, and the six seeds have 288-334 ms again. Their job is too young for further copies, so they do not show what those cost.
That commit is the one to go on from. It was taken back because it changes repair for every job, and has had neither an independent test nor a timing.

**What it would cost.** Up to a third more disk for checkpoints, and repair's traffic for the two copies. That was not timed on real processes.

**What it would leave.**

- Nothing waits for the further copies before lineage is trimmed. With a retention of about a minute or less, or one shorter than repair needs, there are moments without them. So there are just after the upgrade.
- Five disks can take both sides and miss the lineage. Only [lineage from the job's start](R4-E9-E4-whole-input.md) would mend that.

**Tests** that are expected to fail: `ThreeDisksTest.andFourWhichLeaveTheLineageAndTheInput` and `LostForGoodTest.aJobWhoseInputIsWholeOutlastsTheLossOfBothSides`.
