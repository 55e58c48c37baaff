# N220: `retire` gave up the last copy when the other holders had lost their disks

**How it showed.** A review of the fix of [N190](N190-retiring-workers-that-are-down.md) found it, and the simulator confirmed it. A tester of the operator's tools met it on a real cluster, where 240 of 2,400 rows were left. One holder of a block is down, and the other two come back
with empty disks. `retire` then said that the first may go, and committed output was lost with its disk. So it did after two holders were given up with `--force`.

**Cause.** The rule counted only workers that are down. A worker with an empty disk has no block to place, and so reported at once that all were placed.

**Fix.** The roster has the `emptied` seats, which count like those that are down. A seat joins them if its worker is given up by force, or starts on a folder that

- has neither the cluster's id nor blocks,
- names another last process than the roster does, or
- has an older note of the lease than its last process told the coordinators it had stored.

The set is cleared once all workers that answer have placed their blocks, unless a worker that is down may still have a last copy.

**Blocks with too few copies.** A tester of that fix had a job write while two of three workers were up. Those two then went down, the third and two new ones came up, and `retire` gave up both: none of 2,400 rows was left.
So the roster also lists each set of workers that was too few for all copies, in `fewHolders`. No worker that is down may go while such a set is wholly down or emptied. Both records are cleared together, once enough workers
are up and have placed their blocks. Counting two copies for every block after such a time would have refused two dead workers of four, which have none of those blocks.
`orIfItWasOneOfTooFewWorkersWhenABlockWasWritten` shows it. A block also has only two copies for moments after its commit, which the rule does not count.

**The option that lost.** Counting every restart would need no evidence. But after a power loss that one machine does not survive, that machine could be retired only by force, and
operators would learn to pass `--force`.

**What is left.** An image that was taken while the worker's last process ran is not noticed if it has that process's last note, which is up to 10 s old, or if the leader has started since that process
ended. Nor are single files that were removed from a folder. To see those, the leader would have to look for every block that a manifest names.

**Cost.** A heartbeat has about 15 bytes more, and the roster one more set, in its unreleased version 3. The roster is written once more after a disk is filled again, or enough workers are up again. If a worker is down and as many others are emptied as
could hold the rest of a block's copies, it must come back or go by force, even if it has no last copy.

**Tests.** In `RetireTest` of the simulator. Without the fix, `aRetirementThatIsUnderWayWaitsForTheLastCopyToo` loses output, and `aWorkerThatIsDownStaysWhileItMayHaveTheLastCopy` gets no refusal in any of its five cases.
`alsoIfNoCoordinatorHasHeardTheProcessesThatRanOnTheOldDisks` is expected to fail.
