# Trying a change on all stages

**The problem.** An upgrade was [tried only on its first stage](../bugs/R5-T1-trial-of-the-first-stage.md), since later ones need true state, and a value was not tried at all. A mistake in either halted all decisions.

| option | verdict |
| --- | --- |
| Try it on the live lanes, and undo | No copy of the state is needed. But it pauses the job, and the live copy of the code would see a value that is never set. |
| Set it, and withdraw it if the first batch is held | The calls are all true. But it cannot count changed rows, sees nothing while the job is idle, and commits rejects until the budget is spent. |
| Only some key groups | A second keyed stage needs the records of all of the first one's. |
| Compare with the stored rows | A job that discards its rows has none, and every worker would have to fetch and split blocks. |
| **A recomputation's team, on the batches just after a checkpoint** | Chosen. It has true state in lanes and code of its own, and those batches need no replay. |

`Recomputation` now has three outcomes: store output, store a checkpoint, or hand its team to a `TrialRun`. That runs one round twice, with an undo between. Each worker compares its own rows' digests, so only counts travel.
A row that only moves to another worker, because the value changes its key, counts as changed.

- **Only a proven failure refuses.** A trial that cannot be had lets the change go ahead, since the change may be the remedy for that.
- **Exceptions are judged as the committer would,** and only if there are more than without the change.
- **It costs a copy of the state** for some seconds. So it runs unasked only up to 64 MB of checkpoint a worker. What that does to the latency of a large job was not measured.
- **A tried value is no batch's own.** That bends the rule that functions see only true calls, so the trial runs in its own copy of the jar, and `--no-try` leaves it out. Code that writes to the outside would still show it.
- **Code that hangs** is refused after 15 s. Its threads are then interrupted, and a worker whose thread ignores that restarts.

## One executor was not built

[The design](protocol-6.md#one-executor) wanted one loop for live batches, rebuilds, recomputations and trials. Trials of all stages now use the recomputation's loop, and add none. The others stay apart:

| loop | why it stays |
| --- | --- |
| `StationChain` | It was being rewritten for pairs at the same time. |
| `RangeRun` | It mixes in kept shuffle buffers and runs on the live lanes, where a recomputation splits lanes by their former owners. |
| `UpgradeTrial` | It needs no worker and no state, so it still covers a stopped job, a large state and a new source. |

**Tests.** `TrialsTest`. One finds the state by a count that must pass its limit at the eighth record. `UserCodeTest` and `ModelTest` use real processes.
