# Testing repaired twins and borrowed state

[The repair of twins](../decisions/twin-repair.md), [borrowed state](../decisions/borrowed-state.md) and the deltas of lists were tested by someone who had not written them. **No row was wrong or lost.**
The tests found [N765](../bugs/N765-deposed-committer-fails-the-job.md), [N766 and N767](../bugs/N766-late-again.md), and a loop in [N691](../bugs/N691-slow-disks.md).

## On real processes

Four workers on four crowded cores, so no time was judged. The first three jobs keep two lists and two maps that grow, shrink, expire and are cleared, with timers and rejects. Each row hashes its key's state.
The rows' count and sum were held against a plain loop's.

| job | faults | result |
| --- | --- | --- |
| With windows, a join and twins, begun by 721f7938 | All nodes were killed at batch 308, and this build took over with heaps of 220 MB, so state went to disk. Then a kill, a freeze during its rebuild, a worker killed with both coordinators, a kill and a retirement. | 753,599 rows right |
| Kafka to Kafka, with twins and a watermark; state went to disk meanwhile | Freezes and kills, with three repairs; the leader killed 150 ms after a worker. After twins were given up: a freeze in an upgrade that adds fields, and two frozen at once. | 185,048 rows right, and as many in the topic. The window's rows were not checked. |
| Heaps of 110 MB | One holder's checkpoints were damaged, another worker was killed, and a third 4 s later. Then a stop, an export, and a job from it. | 369,180 rows right |
| `takt bench` in three shards, with twins | A frozen worker, a frozen reader, two workers and a coordinator killed | 450 digests right |
| A refit on one worker | That worker killed near iteration 1,430 | 1,500 digests as in a calm run. It had no checkpoint yet, and replayed for 8.7 s. |

Broadcast tables, stalled links, added partitions and an upgrade beside a halted twin met repairs only in the simulator, by chance. A short retention during a borrowing was not aimed at.

## In the simulator

`RepairStormTest` has storms of kills, freezes and cuts, with four other faults each, on jobs that mostly have twins and small heaps. A first version with three times the records found N765 within 25 seeds.
With that fixed, 300 seeds passed, in which 1,360 workers were halted for a repair and 1,729 messages asked for parts of borrowed chunks. Those are few reads for each seed. `-Dseeds=300` repeats it.

A committer that returns between two repairs now has a test, in `TwinRepairTest`. Without its guard, the job fails as "not deterministic".

Seed 2091 of `TracedJobTest` was the scenario's fault. Its refit cannot put records on disk, did not fit three heaps of 8 kB, and said that it waited for the fourth worker, which stayed away.
That worker now comes back, but only for an iterative job on such heaps, and only if the leader names the cause.

## Tests that their authors had changed

| test | verdict |
| --- | --- |
| `CrowdedCoresTest.aRestartMakesNoBatchLate`, moved to a scale of 400 | Less strict: the worst batch takes 252 to 271 ms there, and 307 to 389 ms at the old scale. The old case passes again, so it is back, beside one new one. |
| `SpreadTest`, an iterative job's first workers | As strict. The rule changed on purpose, and it demands three exact counts in place of one. |
| `LayerPlannerTest.newKeysAreNotWrittenAgainAllAtOnce` | Looser than its draft, at twice the state in all in place of 1.5 times. Its bound for one checkpoint is that of `bytesFollowTheChanges`, and far under a whole rewrite. |
| `BorrowedStateTest`, a delta's size | It compares with the same delta without tails, not with the base. That is the better measure of tails. |
| `ColdStateTest` | The same ratios in a larger room, with one assertion more. It does not show that the smallest room gives way. |
| `BorrowingTest` | No stricter version was found. It fails if nothing is borrowed, or if half of the chunks are fetched before the first commit. |
