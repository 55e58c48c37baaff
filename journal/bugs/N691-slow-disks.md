# N691: remedies add to an overload of the disks

**How it showed.** In [N522](N522-many-stores-in-a-small-heap.md), most of a job's state on disk kept falling due. Workers were left out, and rebuilds replayed from the first batch.

In the simulator, four workers with heaps of 10 kB and expiring lists do the same once all disks are 600 times as slow as usual. At 400 times, nothing goes wrong.

| | 60 batches |
| --- | --- |
| before | 49 were done after 200 s, with ten attempts and five workers left out |
| after | all after 75 s, with three attempts and one worker left out |

**The loop.** A new attempt opens the source on the lane, behind the key groups that it takes over. That wait counted as "the source to open", so the worker was left out. It could read the source, so it came back, and key groups moved again.

**Fix.** The wait counts only once the lane has begun to open the source.

**What is left.** All three were seen before the fix, which does not touch them. The last two are from two real heaps of 240 MB on crowded cores, where checkpoints did count.

- A disk that is only the first of several to stall is taken for broken. That is the one worker in the table. [More patience mends it](../measurements/large-workers.md#remedies-in-a-backlog), but is not in yet.
- An unpaced job went on without one of its two workers, "which held batches up". That cost 38 s. Such a job has no lag, so it probably never gets a backlog's excuse.
- A move waited 21 s for the batches under way, and discarded them. The price of a pause learns that only afterwards.

**Tests.** `SlowDisksTest`, of which `noWorkerIsLeftOut` is expected to fail.
