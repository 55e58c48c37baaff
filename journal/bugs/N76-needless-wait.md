# N76: a job waited for producers whose records could not be late

**How it showed.** By reading. On a topic with `message.timestamp.type=LogAppendTime`, an idle partition held its job for 35 s while its former leader was frozen.

**Cause.** The wait of [W16](W16-faults-move-records.md) took no notice of who stamps the records. One that is held up gets the time of its arrival there, and so belongs in no earlier batch.

**Fix.** A reader does not wait for a former leader if the brokers stamped all batches that it has seen of the partition, and none was part of a transaction. A frozen broker can hold up a commit.

**Cost.** None.

**Test.** `FormerLeadersTest.nobodyWaitsForAFrozenLeaderIfTheBrokersStampTheRecords`.

**Since then.** [K6](K6-the-brokers-clock.md) reads the topic's setting instead. The test is in `BrokersTimestampsTest`.
