# N220: `retire` gave up the last copy when the other holders had lost their disks

**How it showed.** A review of the fix of [N190](N190-retiring-workers-that-are-down.md) found it, and the simulator confirmed it. A tester of the operator's tools met it on a real cluster, where 240 of 2,400 rows were left. One holder of a block is down, and the other two come back
with empty disks. `retire` then said that the first may go, and committed output was lost with its disk. So it did after two holders were given up with `--force`.

**Cause.** The rule counted only workers that are down. A worker with an empty disk has no block to place, and so reported at once that all were placed.

## The first fix, in 721f7938

The roster had the `emptied` seats, which count like those that are down. A seat joins them if its worker is given up by force, or starts on a folder that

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

## The census that replaced it

Each repair of that rule added a clue from which to infer a loss, and each left a case without one: an old image that no coordinator can tell from the last disk, files that were removed one by one,
copies that were damaged, and two holders that went down before the third had its copy. The last needs no lost disk at all.

**The rule now.** A worker that is down is given up only once a worker that answers has confirmed every block that a job needs. `BlockCensus` follows each job's record and log: jars and files, the code of
every revision in the lineage, the index and the chunks of every kept layer, the lineage's pages, and the output inside the retention. It asks each block's first holder, and all workers for the rest. A mirror or a substitute counts.

- It runs after all workers have reported that their blocks have all copies, and any change of a worker ends it. So what it finds has all its copies, under the roster that is then stored. Repair has by then read a copy
  for the stand-in, which finds damage out.
- The request runs one too, only so that it can be refused with a reason. If that takes over 3 s the request is granted, and the worker stays until the later one succeeds.
- A worker that is up needs none. It knows its own blocks, and leaves once their holders have confirmed each.

**Deleted.** `emptied` and `fewHolders` in the roster, which is at version 4; the folder's description in the heartbeat; the comparison of lease notes; the count of workers that are down.

| option | why not |
| --- | --- |
| `Blocks.check`, which reads each block | A day of output at the pace of repair takes hours. Repair already reads the copy that replaces the lost one. |
| Wait for each block to be on all its holders, and drop the workers' own reports | One rule less, but it cannot tell "on its way" from "nowhere", so `retire` could never say why it waits. |
| The census for workers that are up too | A block that is lost everywhere would keep every worker from leaving, though none has it. |

**Cost.** The leader reads all kept lineage, a page at a time, and workers look up 4,096 blocks at once. That grows with workers times retention, and was not timed on a large cluster. A block that is lost for good, such as
output that nobody has asked to be made again, looks like one that only the worker has. A worker that is down then needs `--force`, or must come back: see [N271](N271-lost-block-holds-up-retirements.md).

**Tests.** In `RetireTest` of the simulator. `alsoIfNoCoordinatorHasHeardTheProcessesThatRanOnTheOldDisks` has lost its mark. New are `alsoIfTwoHoldersWentDownBeforeTheThirdHadItsCopy`,
`alsoIfOnlyTheFilesOfOneKindAreGoneFromTheOtherDisks`, `alsoIfTheOtherCopiesAreDamaged` and `noCountOfLossesHoldsUpARetirementThatLosesNothing`. The test that three workers that are down
get a refusal had no job, and so no block to lose. It now takes down the holders of a block.
