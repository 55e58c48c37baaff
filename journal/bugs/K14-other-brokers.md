# K14: the sink on Redpanda and on Kafka 4.5

**How it showed.** Behind a stand-in that offers Redpanda's versions, a submit succeeded and no row ever came. Behind one with Kafka 4.5's rule, a topic that was made anew got no more rows, and `waiting_for` showed `OUT_OF_ORDER_SEQUENCE_NUMBER`.
Neither broker itself was run; their source and their changes were read.

## Versions

**Cause and fix.** The sink asked for version 8 of Produce alone, and Redpanda ends at 7. It now takes 7 to 12. Version 7 does not explain an error, so there a refused timestamp does not teach the sink the brokers' clock, and it waits.
HTTP ingest and the cuts already took any version.

## A partition that has never had a record

**Cause.** A row's sequence is its index among the job's rows, so a topic that is made anew begins in mid-count. From 4.5 on, such a partition takes only sequence 0 (KAFKA-15591). The same holds for one that has lost its whole log.

| option | why not |
| --- | --- |
| Count from 0 again | A twin or a frozen publisher still has the old numbers, and its rows are taken once the new count reaches them. |
| Count from 0 in a higher epoch, as Kafka's clients do | That fences the old numbers. But publishers must first agree on each partition's base, and every reader of sequences needs it, exports too. |
| Write the first rows at 0 under another producer id | The broker then does not know the job's own id, and takes a twin's copy of those rows. |
| Write a filler record | Every consumer would get it. |
| **Commit an empty transaction** | Chosen. Its marker takes offset 0, and consumers never see it. The partition then takes any sequence, as on 4.4, so no argument about racing publishers changes. |

**Fix.** If a write at offset 0 with a higher sequence is refused, one empty transaction covers all of the topic's empty partitions (`UntouchedPartitions`). That needs Write on transactional ids that start with `takt-`.
Without it the sink waits, and names that ACL; any record in the partition does as well. Older brokers never refuse, so nothing changes there.

HTTP ingest uses a producer id again, with its running sequence. It now takes a new one for a partition that ends at 0. The cuts are written without a producer id.

## Brokers that cannot keep a row once

A submit to brokers that Takt does not run now tries them (`SequenceTrial`). They must offer Produce 7 and producer ids. It then writes one record to `TOPIC._claims` at sequence 0, and two more at sequence 0, which they must refuse.
A table of versions alone would pass a service that takes producer ids and ignores them.

Redpanda passes that by its source. But it drops the least used producer beyond `max_concurrent_producer_ids`, 100,000 a core by default, and then takes any sequence. It shows no `producer.id.expiration.ms`, so the submit was refused already,
with the advice to add an ACL that would not help. The message now gives the reason, and `accept=producer.id.expiration.ms` still takes the risk.

A first guess from the earlier reading was that Redpanda refuses a record batch across the wrap of sequences. Its present source wraps as Kafka does.

**Cost.** Such a submit takes five more requests and leaves one empty record. It now fails while `TOPIC._claims` takes no writes. A row's way is as before.

**Tests.** `SinkOnOtherBrokersTest`, with `OtherBroker` before a real one, and `ProducerIdsTest`. That stand-in at first renamed the cluster only in answers. Kafka 4.4's clients send the id back, and the broker then turns them away.
