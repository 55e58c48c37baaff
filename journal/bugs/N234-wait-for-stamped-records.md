# N234: On a LogAppendTime topic, a frozen broker stopped the job for 30 s

**How it showed.** A check of the promises froze one of three brokers under a steady producer. The other partitions took records again after 2 to 4 s, but the sink was silent for 28 and 30 s.

**Cause.** A partition that had been active waited for its producers after a change of leader, even if the brokers stamp its records. Such records cannot be late, and the other waits already knew that.

**Fix.** `PartitionEnds` ignores `ProducerPatience` while all that a partition has shown was stamped on arrival.

On an overloaded machine the same case was then silent for 14.7 s, none of it for producers.

**What is left.** A worker learns who stamps the records only from records. One that has only an empty partition still waits for that partition's frozen leader, as in [W16](W16-faults-move-records.md).
It did so for the whole freeze of 25 s, before the fix and after it.

**Cost.** None. A transaction's records count as stamped earlier, so a partition that has shown one still waits.

**Test.** `FormerLeadersTest.norForTheProducersOfAnActivePartitionThen`.

**Since then.** [K6](K6-the-brokers-clock.md) reads the topic's setting instead, which ends the waits for empty and transactional partitions too. The test is in `BrokersTimestampsTest`.
