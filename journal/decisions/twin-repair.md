# Repairing a twin

**The problem.** A twin that lost a worker was [replaced](twins.md#replace-a-twin-do-not-repair-it), so half of the cluster loaded and replayed all state. On 600 machines that took 3 to 15 s, in which a second fault was not hidden.
On [100](../measurements/hundred-machines.md), batches were late again while it loaded.

## Where a repair begins

The usual recovery returns all workers to the log's last batch. A struck twin has not run that batch, since the other went on. So the repair is that same recovery, at the last batch that the struck twin has confirmed.
It then runs the later batches as a trailing twin does: it stores no rows, and compares its digests.

| how to find that batch | verdict |
| --- | --- |
| The log's head at the fence | The twin may not have run it. |
| Its committer's last heartbeat | Seconds old, and lanes cannot undo what they know to be committed. The committer may be the lost worker. |
| Keep undo logs for seconds | Not built. Every batch would pay for it. |
| **Halt its workers, and take the highest that any knows to be committed** | All have run it, since it had all receipts, and none has passed it. The round hides in the pause before a twin starts. |

Traps, all found by reading but the last:

- A halt before the fence would let a new leader adopt an attempt that does nothing.
- A stop cancels the puts after its batch. The struck twin may have committed later ones, so a stop names both batches.
- A worker that was down during the halt may know a later batch. It drops its state. That has no test of its own.
- The error budgets in the head already hold the batches that are run again. So do a job's counters (N711).

When both twins were struck, the recovery used to stop all workers, which dropped the other half's state. It now leaves that half alone, and so does not wait for its frozen workers either.
A new parameter and a rearrangement became repairs with nothing to rebuild.

## Measurements

Seconds to rebuild the second twin after one loss. The simulator's are single runs of `--drill faults --hot 0.05 1`, at the freeze.

| | replaced | repaired |
| --- | --- | --- |
| simulator, 100 workers, 1.33 million a second | 1.27; 2,048 key groups | 0.29; 44 |
| simulator, 600 workers, 8 million a second | 2.97; 16,384 | 0.87; 57 |
| 24 processes on 32 vCPUs of an AMD EPYC, 4 million a second | 6.7 and 5.8; 1,024 | 1.0, 1.0 and 0.9; 85 |
| 100 one-core machines, three faults in one run | | 0.60, 0.34 and 0.59 |

The third row is `benchmarks/twin-faults TAKT 24 4000000 200000000`, at f7d43632 and 1d3fcb1c in turn, with no check of the rows. The old build's first run was on a noisy host, and never got its twin.
It also freezes four workers. Late batches, of 100 ms each:

| | first run | second | third |
| --- | --- | --- | --- |
| replaced | all; the four held every copy of a chunk | 40 | 30 |
| repaired | 102, the last after 11.6 s | 53, the last after 12.3 s | 25 |

**So the repair does not shorten the catch-up when both twins are struck.** The age of the checkpoint decides that: 10 s in the second runs and the repaired first one, and 2 to 3 s in the third. In those two repaired runs the job was on time after 7.5 and 5.5 s,
and then late again. The workers took 25 to 28 of the vCPUs when calm. [The repair's own load](../bugs/N766-late-again.md) probably did that.

Ten frozen of 600 simulated workers, with seed 1. Kills and single freezes made no batch late.

| | catch-up | the second twin is rebuilt after |
| --- | --- | --- |
| replaced | 3.9 s | 10.2 s |
| repaired | 5.3 s | 8.2 s |
| and [the simulator's chunks mended](../bugs/N552-freeze-after-a-widening.md) | 7.0 s | over 13 s; it started anew ([N675](../bugs/N675-stale-lag.md)) |
| and its indexes, and N675 | 5.0 s | 7.1 s |
| and [N676](../bugs/N676-overflow-of-kept-parcels.md) | 5.1 s | 7.2 s |

**The promise of 10 s holds there, and the goal of 5 s is just missed.** Chance picks the half that goes on, since it must be the one that committed last: it had lost four workers in rows 1 and 3, and seven in the others.
Of the last row, 1.4 s pass until the attempt starts, 1.9 s in the replay and 1.8 s on the backlog. The top merchant's one lane probably bounds the last two. That rebuild had 737 key groups, where the lost workers held 400. Others must have lacked
parcels, through a split key or the cap; we did not find out which.

## Warm standbys

A standby takes each batch's changes of some key groups. As a stand-in, we had every worker [copy all its key groups ahead](planned-changes.md) to the next, without end. That was 15 lines in `PlacementReview`, and is not committed.
`--workers 24 --rate 1000000 --hot 0.05 --cards 8000000 --scale 100 --stolen 0`, one run each. Percent of the median worker's core:

| | stages | saving and loading | bytes | packets | worst batch after a freeze |
| --- | --- | --- | --- | --- | --- |
| one attempt | 4.9 | 0.2 | 4.1 | 23.2 | 1,233 ms, of which the rebuild is 183 |
| with standbys | 4.9 | 0.9 | 4.7 | 55.5 | at best 1,050 ms, which is the above less the rebuild; the takeover was not built |
| twins | 7.6 | under 0.1 | 3.9 | 13.7 | 147 ms |

The standbys' packets are the stand-in's fault, which sends each key group by itself. Without them a standby costs 1.3 points and a twin 2.7. But a standby saves only the rebuild, and most of a freeze's cost is the time to notice it.
**Twins are kept.** A standby would win where both twins are struck, by the replay's 1.9 s of 5.1.

## Finding all ten

On 100 machines the last of ten frozen workers was found after 2 s, when a recovery had waited for it. Now, once two have missed four pings with no sign of work, all are pinged. In the next run there, the last was found 0.6 s after the first.
The worst row took 2.4 s and 23 batches were late, where the catch-up had taken 8.7 s. That run had all other changes of the time in it.

## N442

Ten frozen of 100 simulated workers at 4 million a second once took 10.4 s. Before this work, seeds 1 and 2 took 6.9 and 2.9 s. With the repair, the pings and the mended chunks, seeds 1 to 4 took 3.9, 2.6, 3.3 and 2.5 s.
The 10.4 s were from before batches were fused, and have not come back. The drill is too long for a test.

Tests: `TwinRepairTest`, and `BacklogTest.workersThatFreezeTogetherAreFoundTogether`.
