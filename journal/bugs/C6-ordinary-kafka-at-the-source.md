# Ordinary Kafka stalled or failed a job's source

| how it showed | cause | fix |
| --- | --- | --- |
| With a transaction open, `start=latest` stalled the live job and read half of it, and a range failed. | `latest` was the high watermark. | It is the last stable offset. |
| A consumer's quota, or batches of 30 MB, failed the job with "the brokers have lost records". | The cursor wanted two whole batches in one answer, and brokers cap answers. | The first 8 bytes of the next batch confirm the offsets as well. Partitions take turns at being first in a fetch, and time under a throttle does not count as silence. |
| With a `client.id`, backpressure slowed the job itself. | The quota spares only the id `takt`. | On Takt's brokers the setting is dropped. |

**Cost.** `start=group` is refused if the group stands inside an open transaction.

**Test.** `OrdinaryKafkaTest`, and `HoldsAndGroupsTest.onTaktsBrokersAJobKeepsTheClientIdThatBackpressureSpares`.
