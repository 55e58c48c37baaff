# Brokers grew from one to three, and topics kept one replica (X3)

**How it showed.** After `cluster up --kafka 3` on a cluster that began with one broker, old and new topics had one replica, and only a broker's log said so.

**Cause.** One number, the digit in the cluster's id, gave both the metadata's voters and every topic's replicas. The id can never change.

**Fix.** The digit now means only the voters. Replicas follow the brokers that have registered.

- `Growth` runs on the metadata's leader. It reads the metadata four times a second, adds replicas to up to 32 partitions, and sets `min.insync.replicas=2` for each topic that is copied, and last for the defaults. It stores nothing.
- Kafka fixes its default count at the start, so a patch asks `Replicas.ofNewTopic`. That also works on a broker that still has its old list.
- `TopicMaker` asks for three, and steps down no further than the digit.
- `cluster up` restarts the one or two earlier brokers. With their old list they could not repair a log from the new ones, nor watch their disks and clocks.
- The status names the copying (`ReplicaNotice`). It is no risk that refuses input, since the topic is never less safe than at the submit.

| option | why not |
| --- | --- |
| Coordinators raise the topics of their jobs | Kafka's own topics, and those that no job reads yet, would keep one replica. |
| Set `min.insync.replicas=2` first | Kafka lowers it to the count of replicas, but counts those that are being added. Writes would wait for the whole copy. |
| `TopicRisks` demands two replicas once there are two brokers | Running jobs would refuse input, and sinks stop, until the copy ends. |
| Count the brokers that are up | A topic made during an outage would get fewer replicas. |
| Add voters too | Kafka cannot change a static quorum safely, and `CatchUp`'s proof counts a fixed set. Not built. A lone voter's outage stops all, and the loss of its disk is named, and then filled from the others. |

**Cost.** On a grown cluster no topic can keep fewer than three replicas. The first broker goes on leading the old partitions.

On real processes, with a job and 100 records a second, a new broker and then the first were killed during the growth. The first then lost its disk. All 3,411 acknowledged records had one row each.

**Tests.** `GrowthTest` and `GrownBrokersTest`.
