# N244: a deposed leader slowed every Kafka producer for good

**How it showed.** The tester of the promises cut the leader off for 7 s, and let its links to the brokers return first. It set the quota of 128 KiB/s, and its successor
never lifted that, though the job was not behind.

**Cause.** The former leader held the job's progress from before the cut against the topic's ends after it, and did not ask whether it still led. The new one believed
what it had last set itself.

**Fix.** A coordinator changes the quota only once the metastore has confirmed its lead. Kafka cannot fence a change that is already on its way, so the leader also reads
the quota, and corrects it. A quota of another size is left alone.

**Cost.** Two more small requests a second to Takt's own brokers. The quota does not change while the metastore has no majority; the backlog could not be measured then
either.

**Test.** `KafkaJobsTest.aQuotaThatAFormerLeaderSetsIsLifted`. No test forces the question to the metastore; the tester's case does.
