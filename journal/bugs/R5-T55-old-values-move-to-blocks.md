# T55: regular updates of a model were refused

**How it showed.** After 600 KB of values, as from 590 `set`s of 1 KB, each further one was refused until retention had removed their batches: for up to two days.

**Cause.** Any batch whose lineage is kept may have to be recomputed, so the job's record held every value that such a batch had.

**Fix.** Once 50 KB of replaced values lie before the job's checkpoint, and its archive's, the leader stores them in a block of lineage (`ValueMover`, `EarlierValues`).
They leave the record with the next change of a parameter. At 100 KB that no checkpoint has passed, the attempt after a change begins with one. A rebuild from an older checkpoint, a remake and `takt replay` fetch the blocks that they need.

| choice | why |
| --- | --- |
| The record keeps all values since the checkpoint | Recoveries, exports, archives and restores then read no block, and a restored job's record can hold whatever its archive has. |
| Values leave only with a change | The hash of a job's decisions covers them, so a move by itself would pause a job with an archive. |
| The record lists the blocks, where old code has a chain | A replay of one range would walk the whole chain. A reference takes about 40 bytes for 50 KB. |
| Files and skips stay in the record | Trimming finds files there, and an upgrade's trial finds skips. |
| Not: each large value as a file | It does nothing for many small ones. |

**Wrong guess.** The first version had the leader ask the committer for that checkpoint. With a `set` every second, ten values of 60 KB still came before it counted: such an order lies a window ahead, and each `set` ends the attempt.

**Left.** 600 KB within one checkpoint, or while an archive lags, are still refused. A rebuild from an old checkpoint sends all values since to each worker in one message.

**Test.** `FullHistoryTest`.
