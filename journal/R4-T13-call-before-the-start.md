# A call gets 200 with no row and no reject, and is never scored

**Found by** the independent test of clients and connectors, at c9991584. **State:** open.

**How it showed.** The answer was `{"out":[],"rejects":[]}`, which for a job that emits only alerts means that all is well. Acknowledged input is lost. Seen in 2 of 2
runs, five payments each; control 0 of 1.

**To reproduce.** Submit a job with a recent `start=TIME` on a `CreateTime` topic. Run a gateway whose clock is before that time (five minutes behind, by libfaketime),
and call `/v1/decide` there. It lasts until the partition has a record with a later stamp. By the code, ingest goes the same way, as does a slow broker's clock with
`LogAppendTime`.

**Cause, from reading.** The partition stays "seeking" (`Marks.isSeeking`, `Cursor.sift`), so it also passes over records that were appended after the submit.
`Inlet.decisionOf` checks only `firstOffset`, and `BatchFinder` takes a covered offset as scored.

**A fix to consider.** End the seeking at the partition's end as of the submit. A later backfill with the same `start` must then find that offset in the stored cuts. More
cheaply, a gateway could stamp no record before the job's start, but that leaves `LogAppendTime` open. None was tried.

**Test.** Expected to fail: `BeginningTest.aRecordThatComesAfterTheSubmitIsReadThoughItsStampIsBeforeTheStart`.
