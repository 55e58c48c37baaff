# N251: a replay waited for ever at a library's own `ZipException`

**How it showed.** It was found by comparing the old rule with the new one's replay, before a release. A batch of V2 or V3 had rejected a record for an `IOException` named `ZipException` that is not the JDK's, as Zip4j has one. Its replay held the batch, and no skip can pass a committed batch.

**Cause.** The earlier releases knew their complaints by simple name. [K5](K5-outages-became-rejects.md) knows the JDK's by class, and used that for the replay too.

**Fix.** A replay of those semantics goes by simple names again. New batches hold for such an exception until the job declares it.

**Test.** `RejectRuleTest.anEarlierReleasesBatchesAreReplayedWithTheirRejects`.
