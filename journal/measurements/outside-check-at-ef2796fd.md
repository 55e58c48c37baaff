# The outside check's last runs before ef2796fd

These passed while the bugs of [the list](../bugs.md) were there. They struck nodes, and most of those bugs were in operations.

## On 25 machines

A run of 95b4dd8f with seed 4711 kept all five promises. Beside the check's own jobs, `takt load` sent 520,000 records a second to two fraud
jobs, one with twins and one without. The virtual machines had TLS and a tunnelled network, and their speed varies from run to run.
[The journal](outside-check.md#on-25-machines) has their sizes and the schedule.

Each of the 195,260,000 acknowledged records was answered once, and as the plain loop answers it. Both jobs and a backfill gave the same
digest for every batch.

| fault | worst latency of that load, with twins |
| --- | --- |
| one worker loses power, or cannot send | 416 ms |
| in turn: 2% of all packets lost, one-way links, power loss on one node of each role | 16 s; under 400 ms again 78 s after the first |
| two leaders in a row are killed, in every role | 15 s |
| one full disk in each role | 882 ms |
| four of ten workers lose their disks, and 40 s later every server loses power | 99 s, while state is [made again](../../docs/lost-copies.md). The refit waited 4 minutes. |

The check's own small load had a p99 of 208 ms from Kafka to Kafka, over 46 s of calm, and caught up within 1.9 s of a worker's failure.

## On one machine

Each of these runs had `--short`, which is 13 rounds of faults, with all nodes and clients on the same few cores of a busy machine:

| run | commit, seed | cores | Kafka records | promises 1 to 4 | promise 5, Kafka to Kafka, over 25 to 29 s |
| --- | --- | --- | --- | --- | --- |
| `--twin off` | 95b4dd8f, 224042 | 16 | 1.2 M | kept | kept: p99 260 ms, catch-up in 1.3 s |
| `--twin on` | 74d49cce, 212618 | 9 | 2.2 M | kept | missed: p99 5.0 s, and 14 s after a kill |
| `--twin off --stock-kafka`, Kafka 4.4.0 | 325635be, 180992 | 16 | 1.2 M | kept | missed: p99 1.5 s, and 14 s after a freeze. Stalls of about a second came without a fault; their cause is not known. |
| `--made-by` 0dc1a56 | a64f4e2e, 993342 | 16 | 1.6 M | kept | not taken on this version |

`checker/forms -k Release` has release 0dc1a56 leave a finished job, an export, a job on a topic, and half-published sinks of one and
three shards. This version opens them all, and each job ends exact.

No run had hung disks or clocks that were wrong by seconds, and the check leaves [some promises](../../checker/PROMISES.md) to the project's
own tests. [The journal](outside-check.md) has every run, the failed ones too. With five requests in flight, librdkafka 2.0 may give
up for good when brokers crash, and its caller then gets errors for what was not yet acknowledged.
