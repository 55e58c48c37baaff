# N240: a range closed its windows in other batches than the live job

**How it showed.** A tester of the connectors let one of two partitions pause for longer than the idle time, and then sent it a record that was 6 s old. With no fault, a
range of the topic had the live job's input in every batch, but closed windows up to 120 batches later, and counted the record that the live job had called late.

**Cause.** The engine took all of an unpaced source for backlog, so an idle partition held the watermark until its next record. And a partition let go of it with its last
record, where the live job's waited for the idle time.

**Fix.** A source says whether it `repeatsLiveCuts`, as a range with stored cuts does. Its partitions then count as the live job's did: as backlog only before the topic's
first submit, and as quiet after their last record. A partition whose backlog goes on beyond the range stays a backlog, and an empty one that was added later joins when
it did. Beside a source that has no end, a partition that has ended still lets go, or its lag would hold the job for good.

At first such an empty partition also put off the range's end, by as many seals as one fetch had brought. A tester showed that a recovery then moved the last rows. It now never does.

**Cost.** Such a range may run some more empty batches. Ranges of ef2796fd follow no stored cuts, so they compute as they did.

**Test.** `KafkaJobsTest.aRangeClosesItsWindowsInTheBatchesOfTheLiveJob`, and in `SealedRangeTest` `anEmptyPartitionJoinsWhenItJoinedTheLiveJob`, `anEmptyPartitionThatHasNotJoinedDoesNotPutOffItsEnd` and
`aBacklogThatGoesOnBeyondItEndsOnlyWithItsLastBatch`.
