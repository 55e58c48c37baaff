# A call gets 200 with no row and no reject, and is never scored

**Found by** the independent test of clients and connectors, at c9991584. **State:** open; fixed in part.

**How it showed.** The answer was `{"out":[],"rejects":[]}`, which for a job that emits only alerts means that all is well. Acknowledged input is lost. Seen in 2 of 2
runs, five payments each; control 0 of 1.

**To reproduce.** Submit a job with a recent `start=TIME` on a `CreateTime` topic. Run a gateway whose clock is before that time (five minutes behind, by libfaketime),
and call `/v1/decide` there. It lasts until the partition has a record with a later stamp. By the code, ingest goes the same way, as does a slow broker's clock with
`LogAppendTime`.

**Cause, from reading.** The partition stays "seeking" (`Marks.isSeeking`, `Cursor.sift`), so it also passes over records that were appended after the submit.
`Inlet.decisionOf` checks only `firstOffset`, and `BatchFinder` takes a covered offset as scored.

**A wrong first fix.** The submit stored where each partition ended, and no later record was passed over. That makes `start` depend on the submit, so a backfill reads other records than the live job.
`AgreementTest.twoJobsWithTheSameStartTimeReadTheSameRecords` rightly forbids it. What the job reads is sound, and the acknowledgement was wrong.

**Fix.** A coordinator whose clock is before the start answers new calls with 429, so another takes them. That cannot see a broker's clock. So after the append, `FirstRecords` reads the partition up to the job's first
record, by the job's own rule, and ingest and the gateway answer 410 for a record before that.

**Cost.** With a time as `start`, a coordinator's first request to each partition waits for a look at the topic, and gets 503 while an open transaction hides the first record. No format changes.
A partition whose beginning has been trimmed counts as begun. Plain producers' records before the start are passed over, as the manual says.

**Test.** `BeginningTest.ingestKnowsExactlyWhichNewRecordsTheJobPassesOver`. It replaces an expected failure that demanded the wrong fix.

The independent test of this fix found two costs. With 128 partitions, a new gateway answered 14 to 20 s late, since it opened a scan for each. One scan now serves all that wait. And a request without a key gets 503, though it is scored, while a transaction hides its partition's first record. That stays.
