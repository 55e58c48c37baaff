# U23: a refit's replays grew without end

**How it showed.** Under faults every 5 s, a refit's checkpoint stayed at iteration 241 for 100 s while commits reached 738, and then stood still for a minute. Others took 4 to 9.5 minutes to recover.

**Causes.** An iterative job keeps no shuffle buffers, so each loss rebuilds all key groups, and that abandons the checkpoint under way.

1. Its checkpoints were paced like a stream's, over 4 s or more. Few of them ended between two faults, while commits went on, so the lineage grew.
2. Once a replay took longer than the time between faults, nothing was saved at all.
3. A replay ran one iteration at a time, with a shuffle for each stage, although the lineage has every model.

**Fix.** Checkpoints of iterations are written flat out, every 3 s in place of 5. A replay runs up to 64 iterations together. And an attempt whose checkpoint is over twice that old takes checkpoints within its replay.
One may end only before a manifest that names the owners, so an iterative job now names them twice a second.

**What failed.**

- The first order lay eight batch ranges ahead, since workers may run so far without news. With heavy iterations that was further than an attempt lived. Such a replay now waits for its first news.
- The leader strips the owners from the lineage that it reads, so at first there was no point to save at. **The simulator's test passed all the same,** since its first kill came just after a checkpoint. Real processes showed it.
- If such a checkpoint counted only after the replay's end, the job stood still for good: it waited for an order at the committed batch, which the usual path had given without saying so. One storm in 200 found that.

**On real processes** the gain is small so far. Four one-core workers shared four cores with the metastore and the coordinator, on a machine with a load average of 70 to 140. One run each:

| | before | now |
| --- | --- | --- |
| 400,000 records an iteration, of 4 million; one kill late in the gap between checkpoints | not run | 7.1 s to the next commit |
| the same with a kill every 5 s | no commit or checkpoint until the kills ended | the same. Loading took 2.2 s or more, and only two workers were ready at a time. |
| 10,000 records an iteration, of a million, and a kill every 5 s | at iteration 148 after 7 kills, with no checkpoint | at 273, with the checkpoint at 86. No commit from the third kill on. |

The first 200 models of that last row had the same bits in both. **So faults every 5 s still starve it there,** and why they do in the light case was not traced. Each restarted worker is cold, and a chunk needs all three copies, which are our suspects.
Checkpoints within a replay also slow it: after the last kill it took 14.6 s, against 9.4 without them.

**Left.** Each loss still has every worker load all of its state, though the kept records never change. Faults that come faster than that load stop the job for as long as they last.

**Test.** `RefitFaultsTest`, which fails without the checkpoints in the replay.
