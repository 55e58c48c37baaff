# A call gets 200 with no row and no reject, and is never scored

**Found by** the independent test of clients and connectors, at c9991584. **State:** fixed.

**How it showed.** The answer was `{"out":[],"rejects":[]}`, which for a job that emits only alerts means that all is well. Acknowledged input is lost. Seen in 2 of 2
runs, five payments each; control 0 of 1.

**To reproduce.** Submit a job with a recent `start=TIME` on a `CreateTime` topic. Run a gateway whose clock is before that time (five minutes behind, by libfaketime),
and call `/v1/decide` there. It lasts until the partition has a record with a later stamp. By the code, ingest goes the same way, as does a slow broker's clock with
`LogAppendTime`.

**Cause, from reading.** The partition stays "seeking" (`Marks.isSeeking`, `Cursor.sift`), so it also passes over records that were appended after the submit.
`Inlet.decisionOf` checks only `firstOffset`, and `BatchFinder` takes a covered offset as scored.

**Fix.** The submit stores where each partition ended, as `start_ends`, and no record from there on is passed over. Exports carry it. In a mirror the ends are those at the restore.
Raising a gateway's stamps would have left `LogAppendTime` and plain producers open.

**Cost.** Version 5 of a job's source, and 3 of its facts, written only once all nodes read them. Like `start=latest`, a time now depends on the submit: a later backfill with the same `start`
passes over such records, which the live job has read. The stored cuts do not say where a job began, and not losing input came first. A job that c9991584 submitted seeks as before.

**Test.** `BeginningTest.aRecordThatComesAfterTheSubmitIsReadThoughItsStampIsBeforeTheStart`.
