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

**What is left.** A controller that has itself been replaced, and does not know it, can still vouch for old metadata. That needs a broker that was frozen while it was the controller, and ends within about a second of its waking.

**Test.** `CurrentEndsTest` holds up one broker's metadata, elects the other, and asks the first.
