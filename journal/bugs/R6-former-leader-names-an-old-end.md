# A former leader named an end that lacked earlier rows

**How it showed.** The witness of order failed now and then [while a slow leader began to sit out](../measurements/R5-independent-tests-of-the-gate.md#what-broke): 14 of 533 looks in one run.
A consumer had a row, asked for the end offsets, and was told one that lacked rows of an earlier batch.

**Cause.** Kafka's leaders have no lease. The slow broker is the last to hear that another leads, and until then it answers from its own log. The new leader has meanwhile taken the rows.

**Fix.** `CurrentEnds` puts off a consumer's question for an end. It asks the controller how far the metadata is committed, waits until this broker has acted on that much, and only then lets Kafka answer.
So the broker led at some moment after the question came. After a second it tells the consumer to look for the leader. Questions that come together share a round.
A job's own questions are not put off: its source has [proofs of its own](../decisions/kafka-rounds.md), and must not wait for the controller in each batch.

| option | why not |
| --- | --- |
| A slow broker refuses such questions once it knows its verdict, and the election waits for that | The leads would move up to a second later, and a frozen leader would still answer. |
| A lease, which a new leader waits out | Every move of a lead would stall its writes. |
| Confirm through the followers' next fetches | Those wait up to 200 ms on an idle partition, and a dead follower holds the answer up for 3 s. |

**What it costs.** A consumer's `endOffsets` takes a round trip to the controller more, and waits while a controller is elected. Fetches and writes are untouched.

**Test.** `CurrentEndsTest` holds up one broker's metadata, elects the other, and asks the first.

## A controller that was frozen

That fix trusted the controller. One that is replaced while it is frozen goes on as the quorum's leader for about a second after it wakes, and Kafka's `DescribeQuorum` answers from its memory.
If the same broker led the partition, it vouched for itself. With three real brokers and six freezes, 10 of 960 answers then named an end that lacked an acknowledged record.

**Fix.** `CommittedMetadata` asks every voter for its epoch while it asks the controller. If a majority has none later than the controller's, no successor had been elected when the question came. That needs no clock.
A voter tells its epoch as it refuses a fetch in epoch 0, which changes nothing there, and which brokers of earlier releases do too. The calls go out together, so a question still takes one round trip, and a dead voter holds nothing up.

| option | why not |
| --- | --- |
| Wait until a record that was appended after the question is committed | An idle quorum appends one only every 500 ms. |
| Trust the times of the voters' last fetches, which `DescribeQuorum` has | A woken controller first reads the fetches that waited in its sockets, and takes them for new. |
| Refuse for a while after a stall of this process | It guesses at a time, and misses a controller that was cut off. |

**Unchanged Kafka** has neither check. Its former leader answers from its own log until its metadata says otherwise, which for a broker that is cut off from the controller has no bound. That is by its code, and was not run.

**Test.** `WokenControllerTest` is that run, and has no such answer now. `CommittedMetadataTest` has the counting.
