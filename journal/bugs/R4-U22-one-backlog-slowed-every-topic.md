# One job's backlog slowed the producers of every topic

**Found by** the review of the manual's limits, which named it.

**How it showed.** While any job was over its bound, as in a long backfill, every plain producer of Takt's brokers got as little as 128 KiB/s.

**Cause.** Kafka has quotas for users and clients, and none for topics. Takt set the default for all clients. That also replaced an operator's own default, and each new leader deleted it.

**Fix.** Takt's brokers also count a write against the quota of the user `takt-topic-NAME` (`TopicQuotas`). The leader sets one for each topic with a job over its bound (`ProducerQuotas`). Kafka stores, spreads and measures it as any other, for each client id by itself.

| option | why not |
| --- | --- |
| Kafka's plug-in for quotas | It is told the user and the client, and not the topic. |
| One rate, and a list of the topics that it holds for | A short backlog would get a long one's lowest rate at once, which [mutes producers for minutes](N380-slowed-producers-stayed-muted.md). |
| A setting of the topic | Kafka refuses unknown ones, and the broker would need its own meters. |

**Cost.** One more patch of Kafka. While any quota is set, a write takes two more look-ups for each of its topics. A request counts whole against each slowed topic in it, and Kafka mutes its whole connection. Below level 5 the leader sets the old quota, which a coordinator of c9991584 can lift. Above it, a broker of c9991584 slows nobody until it is upgraded.

**Test.** `KafkaJobsTest.ingestStoresWhatItAcknowledgesAndBackpressureReachesAllProducers`. It had demanded that a topic without a job is slowed. It now demands that of the job's topic, and the opposite of the other.
