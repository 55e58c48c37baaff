# A sink stuck in a topic that was made anew

**Found by** the independent test of Kafka in and out, at c9991584. **State:** fixed.

**How it showed.** After a broker's restart, a sink's topic was made anew with fewer partitions. Takt added the others, and never saw them: 6 of 30 rows after 320 s.

**Cause.** Kafka's `Metadata` drops a partition whose leader epoch has fallen, unless the same answer brings a new topic id. The added partitions came later, with epoch 0.

**Fix.** If an answer lists a partition that was dropped, `BrokerRequests` forgets the topic's id and takes the answer again. That serves every wire, the source's too.
A new wire for the sink would have mended only the sink, and ended its other partitions' connections.

**Test.** `SinkOnFailingBrokersTest.aTopicThatIsMadeAnewAfterAChangeOfLeaderGetsItsMissingPartitions`.
