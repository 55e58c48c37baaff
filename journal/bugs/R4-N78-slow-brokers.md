# N78 and N9: slow brokers counted as away for good

**Found by** the earlier fixes of [fetches](N78-large-batch-begun-anew.md) and [sinks](N9-starved-workers.md), which left it.

**How it showed.** A proxy held back one stock broker's answers by 3 s. A job from Kafka to Kafka committed nothing more, whether all answers were late or only those to writes.

**Cause.** Every request but a fetch had 2 s, and a handshake 5 s. Each try lost all that the last had done.

**Fix.** Timeouts stay short, and grow on evidence.

| what is slow | the evidence | what gets longer |
| --- | --- | --- |
| Everything | After a silence, `SlowBrokers` makes two patient connections in turn, and both take over 2 s. After a freeze, the second is quick. | All of the process's requests and handshakes to that cluster, and the waits that span several. No worker is left out for it, and no lead goes to another slow broker. |
| One kind of request on a wire | It has timed out (`SlowRequests`). | That kind on that broker, twofold each time. |
| One call of an admin client | It has timed out three times while the brokers answered others (`AdminClients`). | That call, on a second client, since a client's timeouts are fixed. |

| instead | why not |
| --- | --- |
| Kafka's 30 s for all | A frozen broker would hold metadata and writes for that long, and catch-up would pass 10 s. |
| Let each client double its own timeouts | Many clients are made for one task, and give up before they have learned. An outage would also leave long timeouts behind. |
| A higher limit for Kafka's own growth of the handshake's timeout | It grows with each refused connection too, so a cut that follows an outage would heal late. `HandshakeSelector` keeps the limit instead. |

Seconds until a record's row was in the sink, in one run each, with all nodes on 3 crowded cores:

| answers that take 3 s | before | the first record | the next | after a restart of the workers and the coordinator | a first request over HTTP got its 200 |
| --- | --- | --- | --- | --- | --- |
| writes and groups' commits | none in 140 | 5 | 7 | 15 | 5 |
| all | none in 140 | 80 | 35 | 133 | 217 |

A submit makes dozens of requests in a row. It passed in the first run. In the second it had not ended after 30 s, and was not awaited. A slow TLS handshake is tested only against the selector.

**Cost.** A silent broker gets one more connection from each process, and a dead one a try every few seconds. While one broker is slow, the failure of another is noticed later.

**Tests.** `SlowBrokerTest.aNewReaderAndAnAdminClientGetOnThoughEveryRequestTakesThatLong`, `SlowRequestsTest` and `HandshakeSelectorTest`.
