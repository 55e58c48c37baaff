# Idle partitions parted a pair

**How it showed.** On [57 machines](../measurements/kafka-on-57-machines.md), before the first record, members "joined anew" again and again, and two attempts failed because "members have run batch 328 on different cuts". No answer was wrong.

**Cause.** A member's basis sums up the cuts that it has run. An idle Kafka partition's mark moves with each batch, and a member that is late skips empty batches. So two members with the same state had different bases.

**Fix.** A batch without input leaves the basis as it is.

**Test.** `PairedBatchesTest.aLateMemberThatSkipsEmptyBatchesHasItsPartnersBasis`.
