# L13: ingest acknowledged into a topic that was made anew

**How it showed.** A job's topic was deleted and made again. The job failed, as it must, but ingest went on answering 200 for records that it can never read.

**Cause.** `PieceSender` wrote by the topic's name.

**Fix.** A write carries the topic's id, which brokers from Kafka 4.1 on check. After a write to an older broker, the leader is asked for the id before
the answer. Once the backlog's measurement has seen the loss, requests get 409.

**Cost.** One more round trip for each piece, on brokers before 4.1. That path has not been run against such a broker.

**Test.** `AppenderTest.nothingIsStoredInATopicThatWasMadeAnew`.
