# A wide model's lineage ended both coordinators (H4)

**Found by** the independent test of the core, at c9991584.

**How it showed.** An iterative job with a model of 120 KB and `--checkpoint 10m` had run 5,000 iterations when its worker restarted. Each leader in turn
ran out of heap, and the other jobs stood still meanwhile.

**Cause.** Each iteration's manifest has the whole model. A rebuild holds all manifests since the checkpoint on the leader, and copies their carries into the starts.
The committer bounded them by number, 50,000, which here is 6 GB, and counted anew in each attempt. With the default gap, the window alone held 1,880 iterations,
since it measured the lanes' work, and commits were far slower.

**Fix.** `LineageMeter` weighs the lineage since the checkpoint as a recovery would hold it, with a carry for each worker's start.

1. At 64 MiB a checkpoint is due. A new attempt estimates what earlier ones left from their last batch.
2. At 128 MiB the window stands still until it counts. An order alone bounds nothing, since a large state takes minutes to write.
3. Lineage counts as work in the window, at 16 MB a second, so that holds at most about 80 MB.
4. A leader that still meets over 400 MiB stops reading, and has the workers remake the state at the committed batch. That serves a job of c9991584 after an upgrade,
   and a rebuild on far more workers than ran the batches.

**Options that lost.** A sum in the log's head would be exact across attempts, for a new version of that format. Step 4 alone needs no policy, but stores and loads the whole state once more,
and would leave recoveries of minutes. Lineage in instalments would be a second protocol for what remakes already do.

**Cost.** A wide model takes more checkpoints: with 120 KB, one in 280 iterations on one worker, 62 on eight and 6 on a hundred. Iterations change no state, so most are empty deltas.
A backfill that makes over 100,000 manifests within one checkpoint's life waits for it. Below level 5, steps 2 and 4 are off.
Step 4 was on at first. The independent test of the fix showed that an old worker drops the request, so the job stood still until that worker was upgraded. Only its script covers this.

**Tests.** `LineageBoundTest`, all four of which fail without the fix.
