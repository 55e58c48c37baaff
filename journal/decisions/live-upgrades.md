# Upgrades without a pause

**Problem.** An upgrade stopped the job for a checkpoint, and the new code loaded all state from it. With a million cards that made batches
0.9 to 1.3 s late, [even with the code warm](warm-up.md#upgrades), and the pause grows with the state.

## Options

Only the last was built. The others were given up on paper.

| design | why not |
| --- | --- |
| A small last delta, and then hand the state over in memory | It still needs a new attempt, and above about 150 workers no such pause fits into 400 ms. |
| Upgrade one twin while the other goes on | The new code must start from the old code's state at the very batch at which the other stops. That twin would have to run both codes anyway, and jobs without twins gain nothing. |
| Switch beyond the last planned batch | No new message is needed, but plans reach 10 to 15 s ahead, and days with long batches. A short job would end on the old code. |
| Have the committer order it, like a checkpoint | Twins have two committers, which must choose the same batch. |
| **Workers promise to stop at a batch, and then the record is changed** | Chosen. |

## The design

- State is words in flat tables and names no class, so two programs with equal shapes and stages can share a lane's stores. A batch's
  number decides which runs it. Undo, checkpoints, deltas and moves know nothing of it.
- The leader picks a batch 1.2 s ahead, and asks every worker of every attempt to start none after it. Once all have confirmed, it stores
  the record with the new code and the old as its *predecessor*. The order to load that lifts the hold. So the record never names a
  batch that some worker ran with other code.
- Nothing else lifts a hold. A leader that finds one which it did not ask for ends that attempt. If a worker does not confirm within 0.6 s, the
  upgrade stops the job as before.
- A worker that comes later loads the predecessors too, and a replay passes from one to the next. We wrongly took that for the hard part when we
  first left this out. A predecessor goes once a checkpoint has passed it, and no checkpoint is taken for the switch.
- Readers and publishers stay open, and belong to the revision that was loaded first. So a jar with its own connectors takes the old way,
  and that one revision's classes stay loaded until the job stops.

## Figures

`benchmarks/upgrade 4 200000`, on 8 cores, three runs in turn with two upgrades each, every digest checked.

| | 83cc273 | 30680b6d |
| --- | --- | --- |
| late batches | 20, 10, 9 | 0, 0, 0 |
| the worst row | 1,329, 954, 921 ms | 244, 238, 212 ms |

## Not built

A new field needs every entry rewritten, and a new state usually brings a new stage. Both still stop the job. Entries could be
rewritten as they are touched, at the price of a branch for every record.
