# What the redesigns after 721f7938 added and deleted

**The aim** was that each redesign should replace something. **It was missed.** The Java under `src/main` grew from 145,994 lines in 1,378 files at 721f7938
to 188,324 lines in 1,705 files at 14521e8e. Only one redesign left less code than it found. The tuning numbers in `takt.engine.policy` rose from 330 to 395, though invariants were meant to replace timers.

The table sums `git show -M --numstat` over `*/src/main/*`, so it has the simulator and no tests. A commit counts for one row, chosen by its subject. A changed line counts as deleted and as added.

| redesign | commits | lines added | deleted | files added | files deleted |
| --- | --- | --- | --- | --- | --- |
| [Held batches](../bugs/K5-outages-became-rejects.md) | 10, from 9b1780a2 | 1,805 | 814 | 10 | `Pause`, `UserIoException`, `VainWait`, `IoFailures`, `Patience`, `Retries`, `Symptom` |
| [A sink stores its writer](../bugs/K10-a-sink-stores-its-writer.md) | 1, from 61575f3b | 181 | 271 | 1 | `SinkUsers` |
| Rows in the order of a keyed step | 5, from ed258fa2 | 981 | 204 | 5 |  |
| [The simulator's costs](simulator-costs.md) | 6, from 4270ca51 | 2,243 | 617 | 20 | `Drill`, `DrillMeter`, `SimCore` |
| [One measure of lag](../decisions/lag.md), and [one table of remedies](../decisions/one-table-of-remedies.md) | 14, from 530278cc | 1,279 | 505 | 7 |  |
| [Fused batches](../decisions/fused-batches.md), and [running ahead](../decisions/running-ahead.md) | 6, from 9c68c956 | 3,027 | 1,363 | 18 | `EmptyBatches`, `BatchRun` |
| [Small parcels](../decisions/small-parcels.md) | 3, from f3442272 | 858 | 88 | 4 |  |
| [Planned changes](../decisions/planned-changes.md) | 3, from 5ad80118 | 1,796 | 556 | 14 |  |
| [Need and room](../decisions/need-and-room.md) | 2, from c7dab5a9 | 1,074 | 397 | 9 | `StolenTime` |
| [Repair of a twin](../decisions/twin-repair.md) | 4, from 6b037cdf | 794 | 337 | 4 |  |
| [Checkpoints in pieces](../decisions/checkpoint-pieces.md), and [their budget](../decisions/checkpoint-budget.md) | 6, from 9f4c960e | 619 | 184 | 3 |  |
| [Gatherers](../decisions/publishing-stage.md) | 9, from 1717bf5d | 2,275 | 312 | 10 |  |
| [Publishing on columns](../decisions/publishing-on-columns.md) | 2, from 8e0924e3 | 1,912 | 1,407 | 7 | `RowMerge`, `RowPile`, `SortedRow`, `SortedRun`, `SpilledRows`, `Spills`, `WatchedDisk`, `RowSplitter` |
| [The JSON path](../decisions/json-path.md), and [decoding](../decisions/decoding.md) | 7, from 4caf534f | 1,707 | 442 | 11 | `Digits` |
| [Lists in pages](../decisions/elements-together.md) | 3, from 6c8125d3 | 2,198 | 445 | 9 |  |
| [State on disk](../decisions/state-on-disk.md), and [borrowed](../decisions/borrowed-state.md) | 13, from e75d241c | 6,427 | 857 | 37 |  |
| [Rehearsals](../decisions/warm-up.md) | 3, from c7ab6e57 | 2,560 | 251 | 24 |  |
| [The gateway](../decisions/decide.md), and shared claims | 14, from 862b53cb | 5,853 | 879 | 36 |  |
| [The archive](../decisions/archive.md), and mirrors | 15, from 89f75c46 | 6,406 | 606 | 49 |  |
| [Keys and headers](../decisions/keys-and-headers.md) | 3, from 177d890a | 1,566 | 216 | 10 |  |
| [Tokens](../decisions/tokens.md), [counters](../decisions/own-counters.md) and [a key's state](../decisions/key-state.md) | 6, from 2a7df742 | 1,814 | 153 | 13 |  |
| [Renames, splits and deletions](../decisions/less-code.md) | 5, from f2430922 | 1,440 | 1,158 | 6 | `FirstRelease` |
| All else, mostly fixes | 70 | 7,657 | 2,017 | 47 | `RoundBytes`, `LateClears` |

`Digits` and `LateClears` were trials that came and went within this time.

## What remains, and why

- **Five were real replacements:** held batches for the retries of I/O failures, a stored writer for the list of a sink's users, stations for `BatchRun`, columns for the piles of rows, and new drills for the old.
  In the last three the new code does more, and is larger.
- **New abilities had nothing to replace.** State on disk, the gateway, the archive, rehearsals, keys and headers, tokens and counters are about half of the growth.
- **The coordinator's timers stayed.** `Lag` now decides [which remedies a job can afford](../decisions/one-table-of-remedies.md), but each remedy still has its own rules for finding a fault.
- **What earlier releases stored must still open and replay.** So rows and chunks have two versions, lists two layouts, and watermarks a rule for each semantics.
- **Replays, early encoding, the warm-ups and the sink's audits** each [do something that nothing else does](../decisions/less-code.md).
