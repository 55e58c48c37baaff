# N153: a job of 0dc1a56 opened a sink that another had filled since

**How it showed.** A tester of upgrades backed up a cluster of 0dc1a56, ran this release on it, and restored the backup. 5,843 of 8,920 rows were then in the sink twice, and `stop` succeeded.
A job of 0dc1a56 that was resumed after its successor from an export did the same.

**Cause.** Such a job goes on from `TOPIC._progress`, which later releases do not write. An opening that inherits rows did not [look back](N120-sink-after-a-restore.md) for another opening's markers, since it would meet the inherited ones.
`TOPIC._claims` helped only if the job's checkpoint had reached that batch.

A review of the code found the reverse. If 0dc1a56 itself had gone on, in the successor or after the backup, that progress was ahead of the job. Its own batches up to there were then passed over.

**Fix.** An opening that inherits finds the line's last marker by reading backwards (`EarlierMarkers`). If that is of a batch which the job has yet to list, its first look begins there, and fails the job before any row.
And before an opening is stored, the last batch that it passes over must be one that an earlier release has committed (`OpeningCheck`). A resume fails again in both cases.

A second review found two cases that this missed. A successor under 0dc1a56 had written rows and listed no batch, and only shard 0's `next_whole` was checked.
An opening now tells the first batch of which no shard has rows (`Opening.firstUnwritten`), and the check is of the batch before that.
Or a transaction had written to `TOPIC._batches` after the other opening's markers, and the search ended there. It now reads on.

**Cost.** Such an opening takes four more requests, and reads what other jobs have listed since. A job of 0dc1a56 reads 10,000 markers once in any case, since its own markers have no header. A user's `LogSink` whose opening skips batches that the job has not published now fails it.

**Tests.** `SinkOfVersion1Test.aSinkOfVersion1IsRefusedAtTheMarkersOfAnotherOpening` and `SinkLossTest.aJobFailsIfItsSinkOpensWithBatchesThatItHasNotPublished`.
For rows without a listed batch, `SinkOfVersion1Test.itsOpeningTellsOfRowsThatOnlyALaterShardHasWritten` and `SinkLossTest.orWithOnlySomeRowsOfThem`.
