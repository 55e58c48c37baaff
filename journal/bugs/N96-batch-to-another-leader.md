# N96: a resend across two changes of leader told librdkafka that a batch is out of order

**How it showed.** A review of the code found it. On two brokers, a batch was put off, the lead went away and came back, and the same batch got `OUT_OF_ORDER_SEQUENCE_NUMBER`.
After that answer librdkafka [may write records twice](E7-librdkafka-repeats.md). It was shown with single requests, not with the library.

**Cause.** A broker took a batch that came again, with no earlier one in between, for a true gap. But the earlier one may have gone to the other leader.

**Fix.** What was put off counts only within the leader epoch in which it was.

A producer whose stale metadata sends the earlier batch to a broker that never led is still not told apart. The leader gets exactly the requests of a true gap, which must have Kafka's answer, or the producer never goes on.

**Cost.** A true gap is named one try later for each change of leader between two tries.

**Test.** `SequenceGapsTest.aBatchThatComesAgainAfterTheLeadWasAwayIsToldAgain`.
