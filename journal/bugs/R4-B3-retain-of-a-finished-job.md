# `retain` freed nothing of a finished job (B3)

**Found by** the independent test of a user's tasks, at c9991584.

**How it showed.** `retain 3s` was confirmed, and all 159,989 rows stayed. That happened if the job had taken no checkpoint, if the leader died after confirming, or if the rows grew old only later.

**Causes.** Only batches before the last checkpoint could go, and a job that finishes takes none. And the wish was a field in the leader's memory, which one look cleared.

**Fix.** A finished job's last batch stands for its checkpoint. The wish is `expiresOnRequest` in the job record, which holds until the job runs again. Below level 5 it cannot be stored, so there it still ends with the leader.

| option | why not |
| --- | --- |
| Take a checkpoint at the finish. | It writes all state for a job that never needs it. |
| Free the last batch too. | It is an iterative job's result, and a log with no batch is a new case for every reader. `delete` removes it. |
| Do the same for failed and cancelled jobs. | They can be resumed or exported from their checkpoint. What they keep beyond it is at most one gap between checkpoints. |

**Tests.** In `DiskRoomTest`, `aShorterRetentionFreesAJobThatFinishedBeforeItsFirstCheckpoint` and `aFinishedJobsNewRetentionOutlivesTheLeaderAndAppliesLaterToo`.

**What the independent test of the fix found.** The wish in memory ended only if a review saw the job run. A job that was resumed and finished within a second lost its output by an earlier `retain`.
The wish now names the attempt after which it came (`aRetentionFromBeforeAShortLastRunLeavesAFinishedJobItsOutput`).

**A page that ends with the last batch.** One size of twelve still freed nothing. A page's output went whole, and the last batch must stay. A stopped job had the same fault, whenever it stopped just as a page was sealed.
Now that page's last manifest stands for the tail, and all output before it may go. It costs the leader one read of that page at each look.
The tests are `aFinishedJobIsFreedAlsoIfAPageEndsWithItsLastBatch` and `soIsAStoppedJob`.

**The simulator's judge** forbade trimming any output after the checkpoint, which is just what this fix does. It now lets a finished job do so, and demands that its lineage and last batch stay.
