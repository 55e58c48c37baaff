# N20: librdkafka could still be told that a batch is out of order

[E7](E7-librdkafka-repeats.md) gives Kafka's own answer to a batch that comes again with no earlier one in between. But it saw only the batches whose sequence was checked.
A broker refuses one before that if it does not lead yet, is short of replicas or of room, or finds it damaged. If that hit the earlier batch of a resend and not the
later, the later got `OUT_OF_ORDER_SEQUENCE_NUMBER`, after which librdkafka may write records twice. This was found by reading and shown with single requests, not with the library.

Each batch is now noted as its request arrives. For an earlier batch that goes to another broker, see [N96](N96-batch-to-another-leader.md).

It costs a request of librdkafka one more lock for each batch, which was not timed.

The test is `SequenceGapsTest.anEarlierBatchCountsThoughItIsRefusedBeforeItsSequenceIsChecked`.
