# A review of the changes from a7a42d6d6 to 918c71a01

The reviewer wrote none of them. It found no loss and no wrong answer, and one stall. All runs were in the simulator, where each row is held to a plain loop.
Nothing here ran on real processes.

| Promise | Tried | Only read |
| --- | --- | --- |
| A member that changes places keeps nothing of its former one. | `ChangingPlacesTest`, 114 seeds with 756 changes, half of them struck within 400 ms. Each had a storm and a sink, half with the gate. All rows were right, and published once and in order. | Frames name their receiver's place, a partner's news its seat, and a stored block its place. A new leader checks each member's side. Publishers name their share. Sinks that only the first member fills were not run. |
| An end offset needs a majority of voters. Two replicas stay in sync. | | All of it. Two sitters can both leave a set only if their trails swap within one look by Kafka's own thread. The set is then too small for writes, and both have all that was acknowledged. |
| A sink is read for gaps, however slowly. | | It is never skipped, and a job ends only after it. Lost rows can be found eight times later than before. |
| A replay by sums gives the same state. | `LastScans`, which has expiry and rejects, in 194 storms on 2 to 6 workers, with few kept bytes, upgrades and losses of power. With every key split: the 107 tests of `SemanticsUpgradeTest`, `LiveUpgradeTest`, `PromotionFaultsTest` and `RestoredJobTest`, of which only the two known bugs failed. | Batches are marked only at level 6, so no worker of 2b5a7ad3 meets one, and unmarked ones replay as before. A skipped input record never reaches a scan. Timers before a last scan, and accepted replays, were not run. |
| Nothing of a dry run lasts. | Five workloads with a sink, with and without pairs, and fraud with its state on disk. No file and no row was left, and the jobs' own rows were right. | Each lane has its own broadcast tables. A job's id is negative only from epoch 2^23. A call that never returns keeps one thread until the job's own attempt there ends. |

## The stall

`LateBatches.done` visits each batch of a skipped run of empty ones, on the worker's loop. A new job on a backlog starts in pairs, so this happens with all defaults.
The simulator charges nothing for it, so only its own CPU time shows it. These are single runs on a crowded machine, for 8 workers:

| Empty batches in a row | With pairs | Without | With pairs, visiting only the last 1,200 |
| --- | --- | --- | --- |
| 1,000 | 0.3 s | 0.2 s | 0.3 s |
| 300 million, about a year | 9.2 s and 14.5 s | 0.1 s | 0.2 s and 0.1 s |
| 17 billion, as after a record of 1970 | not run | 0.1 s | 0.1 s |

So each member stands still for 1 to 2 s for each year of a gap.

## The tests that were changed

| Test | Finding |
| --- | --- |
| `WarmUpTest` | Two went with their mechanism. Nothing said any more that the warm-up is over 500 ms before the clock, and on all workers. `DryRunTest.itIsOverWellBeforeTheClockStarts` does now. |
| `RecomputeRoomTest` | It asks for batch 85 and not 55, which is harder, and must fail in the same way. |
| `PairGuardsTest` | The loss of a stutterer's partner now has 8 workers and no spare, which is the harder case. With 9 it must cost nothing. |
| `TrueCallsTest` | It now also requires calls of a later stage before the clock. |
| `SplitKeysTest` | A loss may replay an eighth of the key groups, not a quarter. It no longer says in which stage the second round runs. |
| `SplitStormTest`, `ProtectionTest`, `InboxTest`, the checker's `test_judge.py` and `test_answers.py` | As strict, or stricter. |
