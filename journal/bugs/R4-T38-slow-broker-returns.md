# A slow broker that returns stamps records into closed batches

**Found by** the independent test of the Kafka source's fixes. **State:** fixed.

**How it showed.** One of Takt's brokers had a clock that was always 10 s behind. In a rolling restart, 20 of 43 records moved by up to 94 batches. Seen in 2 of 2 runs.

**Cause.** `PartitionEnds.othersThan` leaves an absent copy out of [the proof](R4-proof-closes-a-batch.md). Batches then close by the other clocks, and the slow broker later leads.

**Fix.** [All brokers stamp by one time](R4-brokers-share-one-time.md), which a broker learns before Kafka starts.

**Test.** `WrongClocksTest.aBrokerStampsByTheMiddleClockFromItsReturnOn`.
