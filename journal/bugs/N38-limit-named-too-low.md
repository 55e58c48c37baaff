# N38: a sink asked for a limit that was not enough

**How it showed.** A topic with `compression.type=uncompressed` refused a row after `max.message.bytes` was lowered. The sink asked for 27,877 bytes, and still asked for that once it had them.

**Cause.** Such a row is [tried with gzip](C6-ordinary-kafka-at-the-sink.md), and the message gave that size. A broker measures a record batch again after it has given it the topic's own compression.

**Fix.** The message gives the row's largest size in any compression, or none. At first it used the compression of the sink's plan, and a tester of that fix found it too low once the topic's was changed later.

**Cost.** The sink may ask for more than it needs.

**Test.** `SinkLimitsTest.theLimitThatARowAsksForIsEnoughInATopicWithACompressionOfItsOwn`.
