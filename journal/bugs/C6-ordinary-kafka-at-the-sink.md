# C6 and C13: a quota, a changed topic or another clock stalled the sink

| how it showed | cause | fix |
| --- | --- | --- |
| Under a producer's quota, Takt moved a leader and recovered the job. | Kafka's client is not ready while it keeps the pause that a broker asked for, and that counted as silence. | Such a broker is in reach, and the wait names the quota. |
| A topic made anew with fewer partitions gave 19 recoveries in a minute. | A partition without a leader counted as out of reach, while other workers reached the topic. | It is a refusal, and Takt adds the partitions, since a row's partition is fixed. |
| After `max.message.bytes` was lowered, tiny rows stalled. | Writes kept the size of the plan. | A refused write lowers the size by a quarter or more. |
| By reading, a clock an hour from the brokers' had every write refused. | Rows had the cluster's time. | The refusal names the range that the broker takes, and later writes are shifted into it (`BrokerTime`). |
| A `client.id` exposed the sink to backpressure on Takt's brokers. | Only Takt's own id is spared. | It is dropped there, at a submit or a reconnect. |

Reading the last record batch at each look brought a new stall, which the quota's test found: a broker answers a fetch above a consumer's quota with nothing, and does not count it,
so a large batch never comes. For an hour after such an answer, looks ask for the leader's memory of the producer instead.

The quota's reproduction also wants the finished job to be in its first attempt, which [the status hid](N36-ended-attempt.md).

A topic without a bound on timestamps refuses none, so its rows keep the cluster's time.

**One row above a lowered limit.** The limit is on the compressed record batch, so such a row is tried with gzip at its highest level. If that is refused too, no fix is possible:
the broker takes no record batch with that row. The test's row has 24,000 random bytes, against a limit of 20,000.

| way around | why it is no fix |
| --- | --- |
| Send it to `rejects`, skip it, or write a stand-in | The topic then lacks a row that a run without the change has. That is a lost row, where waiting loses none. |
| Split it | Consumers would get two records that are no rows. |
| Raise the limit | It undoes what the topic's owner has just decided, and needs the ACL AlterConfigs. |

So publishing waits, and names the size for which the limit must be raised for a moment.

**Cost.** Takt may add partitions to a sink's topic. A topic may get a record batch in gzip though the job uses another compression. A new publisher has one write refused before it knows the brokers' time.

**Tests.** `SinkLimitsTest`. The impossible case is [an assumption](../../docs/guarantees.md#outside-the-fault-model).
