# N220: `retire` gave up the last copy when the other holders had lost their disks

**How it showed.** A review of the fix of [N190](N190-retiring-workers-that-are-down.md) found it, and the simulator confirmed it. A tester of the operator's tools met it on a real cluster, where 240 of 2,400 rows were left. One holder of a block is down, and the other two come back
with empty disks. `retire` then said that the first may go, and committed output was lost with its disk. So it did after two holders were given up with `--force`.

**Cause.** The rule counted only workers that are down. A worker with an empty disk has no block to place, and so reported at once that all were placed.

**Fix.** The roster has the `emptied` seats, which count like those that are down. A seat joins them if its worker is given up by force, or starts on a folder that

- has neither the cluster's id nor blocks,
- names another last process than the roster does, or
- has an older note of the lease than its last process told the coordinators it had stored.

The set is cleared once all workers that answer have placed their blocks, unless a worker that is down may still have a last copy.

**The option that lost.** Counting every restart would need no evidence. But after a power loss that one machine does not survive, that machine could be retired only by force, and
operators would learn to pass `--force`.

**What is left.** An image that was taken while the worker's last process ran is not noticed if it has that process's last note, which is up to 10 s old, or if the leader has started since that process
ended. Nor are single files that were removed from a folder. To see those, the leader would have to look for every block that a manifest names.

**Cost.** A heartbeat has about 15 bytes more, and the roster one more set, in its unreleased version 3. The roster is written once more after a disk is filled again. If a worker is down and as many others are emptied as
could hold the rest of a block's copies, it must come back or go by force, even if it has no last copy.

**Tests.** In `RetireTest` of the simulator. Without the fix, `aRetirementThatIsUnderWayWaitsForTheLastCopyToo` loses output, and `aWorkerThatIsDownStaysWhileItMayHaveTheLastCopy` gets no refusal in any of its five cases.
`alsoIfNoCoordinatorHasHeardTheProcessesThatRanOnTheOldDisks` is expected to fail.
