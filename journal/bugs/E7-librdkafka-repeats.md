# E7: librdkafka wrote records twice at a leader change, or gave up

## How it showed

In the outside check, an idempotent librdkafka 2.0 producer put 7 and 81 records in the input twice, and twice stopped for good after the brokers had crashed.

## The cause

By `rdkafka_request.c` of 2.0.2, the library answers `OUT_OF_ORDER_SEQUENCE_NUMBER` in one of two ways:

- If an earlier batch of that partition is unanswered, it takes a new epoch. Batches of all partitions that were stored but not answered then go out again as new.
  A change of leader causes just that: one batch goes to the old leader and the next to the new.
- If none is, it gives up. Kafka takes any sequence from a producer that it does not know, so a second batch that overtakes the first makes the first out of order for good.

The second cause is from reading. We do not know that it was the one in those two runs.

## The fix

We had said that no broker can recognise such a repeat, which is true. But it can avoid causing one. After an error that may pass, the library waits for all answers
and resends in order, under the same epoch. So Takt's brokers give a client that calls itself librdkafka `NOT_ENOUGH_REPLICAS` for a gap. They give the same for a
first batch whose sequence is not 0. A batch that comes again with no earlier one in between has overtaken none, and gets Kafka's own answer. So do other clients and transactions.

The first version put a gap off for ever, and an unknown producer's batch for 2 s. But a producer with few `retries` gives a batch up and leaves a true gap, which
Kafka's answer makes it close with a new epoch. A kcat with `retries=3` that the broker had forgotten failed on every later record: 1 of 6 were stored, and 6 of 6 on ef2796fd and now.

Three kcat producers wrote 12 partitions through three freezes, three stops, two kills and a crash of all brokers. Two runs each, in turn:

| brokers | new epochs | records twice | records |
| --- | --- | --- | --- |
| ef2796fd | 2 and 4 | 0 and 0 | 335,080 and 326,340 |
| with the fix | 0 and 0 | 0 and 0 | 383,040 and 366,880 |

So these runs show that the cause is gone, and not the repeat itself, which needs an unanswered batch at that moment. They were made with the first
version. With today's, four producers had no new epoch and no repeat in two runs of 630,000 records through three freezes and three restarts. Only one batch was put off
in those, so they say little.

## What cannot be fixed

The library also takes a new epoch by itself, when one of its records runs out of `message.timeout.ms` or is refused for good. A stored batch then comes again with
sequence 0. A producer that sends equal records on purpose after such an error sends the same bytes, so a broker that dropped them could lose acknowledged input.
Brokers that Takt does not run answer as Kafka does.

## A stall that leads to it

In the outside check, one partition stored nothing from a producer for six minutes. Its records timed out, and 10,017 came twice. We suspected the fix above, wrongly:
the leader logs each batch that it puts off, and logged none for that topic.

By the metadata log, starved brokers had changed the leader of both partitions nine times in 15 s. Both then stalled, and each went on only at its next change of leader, one after
2 minutes and one after 6. The library moves a partition between its brokers' threads in the background. If the lead returns during such a move, the partition can end up at the wrong broker.
Each refresh of the metadata then takes that broker for a chosen follower, and leaves it there while the leader's id stays the same.

Version 2.0.2 does this without Takt, against two of its own mock brokers. With one broker's thread starved and the lead going to and fro, it stuck in the tenth round. For 23 s it
sent to the old leader, and logged "leader 1 unchanged, not migrating away from preferred replica" 4,542 times. The next change of leader freed it. The check's producer kept no such log, so for that run this
is an inference. A broker could only help by moving a healthy leader whenever a client keeps asking the wrong one, which would let any client stall all others.

## What it cost

A producer that Kafka has forgotten, after a day without a write to a partition, needs one more try there. A true gap is named one try later.
An append sets three thread-local values, and one of librdkafka takes a lock; that was not timed.

## The tests

`SequenceGapsTest`. Its last test shows the repeat under a new epoch.
