# N234: On a LogAppendTime topic, a frozen broker stopped the job for 30 s

**How it showed.** A check of the promises froze one of three brokers under a steady producer. The other partitions took records again after 2 to 4 s, but the sink was silent for 28 and 30 s.

**Cause.** A partition that had been active waited for its producers after a change of leader, even if the brokers stamp its records. Such records cannot be late, and the other waits already knew that.

**Fix.** `PartitionEnds` ignores `ProducerPatience` while all that a partition has shown was stamped on arrival.

**Cost.** None. A transaction's records count as stamped earlier, so a partition that has shown one still waits.

**Test.** `FormerLeadersTest.norForTheProducersOfAnActivePartitionThen`.
