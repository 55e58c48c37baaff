# N127: input was trimmed under a group that had not committed yet

**How it showed.** A tester of the connectors found it by reading, and a test showed it. A consumer group was reading a job's topic, and had committed no offset. The job
deleted the records that it had released.

**Cause.** A group was known to be on a topic only by its offsets.

**Fix.** A trim also asks which partitions each group's members have. One without an offset is needed from its start.
At first a group of another protocol, such as Kafka Connect's, then failed every trim; the tester of the fix found that. Such a group holds nothing.

Assignments were not enough, and [subscriptions](N181-groups-without-an-assignment.md) have taken their place.

**Cost.** One more request for each trim. A consumer that subscribes and never commits keeps the topic whole while it runs.

**Test.** `HoldsAndGroupsTest.aGroupThatReadsHoldsTheTopicBeforeItsFirstCommit`.
