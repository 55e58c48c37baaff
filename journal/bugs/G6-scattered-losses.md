# Any three losses forced full checkpoints

**How it showed.** On 600 machines with a fault every 13 s, checkpoints were 20 to 45 s old and the job fell a minute behind. In the simulator, five workers of 36 that share
no block lost their disks 13 s apart, and a job that did not run on them wrote three full checkpoints. Of 500 such faults among 600 seats, 498 put every checkpoint in doubt.

**Cause.** `DiskDoubts` counted the losses of the last two minutes, wherever they fell.

**Fix.** Another worker holds a copy only in place of a usual holder that is down. So a block can have lost all copies only if each usual holder of its shelf was lost, or was away when
it was stored. A job's checkpoints are now in doubt only if, besides the count, that is true of one of its key groups' shelves or of a shelf of lineage. A worker counts as away for 5 minutes
after its return. The count alone still decides for 5 minutes after the usual holders have changed, the committer's worker has started, or it has missed a roster.
It always decides whether input stays held for output that may lack copies.

**What it rests on.** A returned worker gets its blocks within 5 minutes, where the count assumes that a lost one's are copied within 2. Should that fail, `SideMirrors` still
has the checkpoints read after any three losses, and copies the whole side to the other.

**Cost.** A committer works out the usual holders once, at the first such loss. That was not timed. No format or message changed.

**Not shown.** That this was what built the backlog on 600 machines: the run was not repeated.

**Tests.** `ScatteredLossesTest` and `DiskDoubtsTest`, which also loses all holders of 2,000 blocks that were stored while workers were down.
