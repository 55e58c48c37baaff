# The first of several slow disks was taken for broken (N691)

**Found by** [earlier trials of state on disk](N691-slow-disks.md).

**How it showed.** With all disks equally slow, workers were left out one after another, and each rebuild added to the load.

**Cause.** A stalled disk counted as alone if the others did not stall at that very moment. But their workers wait for the slowest, so their disks are idle just then.

| option | workers left out in six simulated runs |
| --- | --- |
| Three times the patience while the job is overloaded, which [we had expected to do](../measurements/large-workers.md#remedies-in-a-backlog) | 5 |
| Every stall of the last 30 s counts | 0, but a few noisy disks would keep a hung one in for good |
| **A stall of the last 30 s counts if it was at least a fifth as long** | 0 |

**Cost.** If over a third of the disks have lately stalled for n seconds, one that hangs is left out after 5 n, not 2.5.

**Left.** An unpaced job can still leave out a worker that "holds batches up", and a move can still wait for batches under way. Neither was tried again.

**Tests.** `SlowDisksTest.noWorkerIsLeftOut` and `DiskStallsTest`.

**What the independent test of the fix found.** After one stall of 5 s on all disks, a hung disk stopped a job for 23 s, where c9991584 took 4. We had accepted that cost, but it breaks promise 5.
Past stalls now excuse at most 6 s, unless the worker's jobs are overloaded anyway. Only that tester's script shows the limit.
