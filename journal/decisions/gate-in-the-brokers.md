# The gate in the brokers

[The design](protocol-6.md#the-gate) puts a mark in each held record batch. This is what building the brokers' side changed in it.

## Finding the marks after a start

The holder's last batch can lie behind any number of other producers' batches.

| option | why, or why not |
| --- | --- |
| Read each producer's last batch, by Kafka's memory of producers | An input topic can have thousands. And that memory expires after a day, which would open a lost job's rows in silence. |
| A file that says whether a log has marks | A rebuilt log would have to be read whole. |
| **The leader marks the others' batches too** | Chosen. Mark 63 says "behind held rows", so 0 means that all before is open. A start reads one batch of a log that holds nothing, and otherwise goes back until it meets an open one. |

That allows one holder at a time, so a second is refused by name. A topic that jobs share has no gate anyway.

## The other choices

| question | choice | instead |
| --- | --- | --- |
| How does an opening travel? | A `ListOffsets` with a tagged field. Other brokers ignore it, so the same request asks who knows the gate. | The prototype's look-up of a far time has no room for ids, and needs only Describe. |
| Where is a release stored? | Among the settings of all brokers, with an offset. | MirrorMaker would copy a topic's setting to brokers that refuse it. Without an offset, a restored job with the same producer id would never be held again. |
| How do Takt's reads pass? | By a fetch's rack. | `min.bytes=0`, as in the prototype, is a setting of ordinary consumers. |
| How do several batches share a sync? | They are appended one by one, so Kafka checks each, and [the sync comes later](leaders-sync-beside-followers.md). | |

**A trap.** Kafka answers a waiting fetch at once if its offset is beyond the end. A consumer that has sought to the end of held rows would then spin, so the end that a fetch sees is never before its own offset.
A share group that begins there still asks again at once, until those rows open.

**Tests.** `BrokersGateTest` on real brokers, and `LogGateTest` against a model.
