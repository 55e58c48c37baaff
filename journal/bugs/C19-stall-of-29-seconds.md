# C19: consumers got nothing for 29 s while the leader of each role was frozen

**How it showed.** Once, in a tester's check of the promises on ef2796fd, with a coordinator, a worker, a metastore member and a broker frozen for 35 s. Its record was not kept. Later runs found two causes
that each give such a stall, and which of them it was cannot be told. One was Takt's and is fixed, and the other lies in Kafka's consumer.

## A broker waited 30 s for a frozen controller

By its seed, that round came just after all nodes had been restarted, so a broker may have been out of sync. If the frozen broker then leads the metadata's quorum, each partition is left with one copy in sync, and takes no writes until
its leader has had the third let in. That request went to the frozen controller, and waited for `controller.socket.timeout.ms`, which is 30 s.

The check was cut down to 4 workers, one job with batches of 500 ms, and 200 records a second, on three cores. For all but the first row, one broker was frozen for 4 s just before the fault, the broker in the fault was the quorum's leader, and the producer gave up on a request after 3 s.

| brokers | the sink's longest silence in each round, by its records' timestamps |
| --- | --- |
| ef2796fd, all in sync | 2.1 to 5.3 s, in five rounds |
| ef2796fd | 32.1, 33.6 and 33.3 s |
| ef2796fd with that timeout at 12 s | 13.6, 14.8 and 15.7 s |
| now | 4.9, 7.6 and 7.4 s |

The fix of [N137](N137-slow-connections-to-the-controller.md) had ended this: a waiting request moves once the quorum has another leader. `SlowConnectionsTest.aRequestLeavesASilentControllerOnceAnotherLeads` shows it.

## Kafka's consumer keeps returning to a frozen broker

In one of the last three rounds the sink wrote again after 7.6 s, and the consumer got nothing for 36.5 s. The frozen broker had led all of its partitions, so it needed no connection to another. A frozen process's
kernel still accepts connections. By Kafka's source, the client opens no new connection for metadata while one is being set up, and its fetcher sets up the next soon after each timeout.

That needs no job. Twenty-four consumers of Kafka 4.4.0 read one partition at the same time, and its leader was frozen for 35 s:

| consumers | longest silence |
| --- | --- |
| 12 with the check's settings | 17 to 36 s; four of them 29 s |
| 12 that also had `reconnect.backoff.ms` and `reconnect.backoff.max.ms` at 2,000 | 3.3 to 3.4 s |

The second row shows that the other brokers were serving. The stalled consumers talk only to a process that does not run, so nothing in Takt can reach them. The manual names the setting.
