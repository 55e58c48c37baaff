# The independent tests of the gate

A tester who wrote none of it struck the gate, the sitting out of slow brokers and the new publisher, on c6999177, f2e02599 and 8d94f939.
No acknowledged record was lost, repeated or answered wrongly. Three things were [found](#what-broke).

## What the documents promise

| Promise | Where | Result |
| --- | --- | --- |
| Each acknowledged record has one row, which is the plain loop's, through any fault. | guarantees | held |
| No row is visible before all rows of earlier batches are in their partitions, and a listed batch is whole. | kafka | held, but see the first find |
| A job that is idle, stopped or cancelled leaves nothing held, also for a later leader. | kafka | held |
| If a cancelled job's sink stands still, rows stay held, no other job is admitted, and a plain `delete` is refused. `resume` and `stop` open them in order. | kafka | held |
| `takt release` opens held rows for good. | commands | held, and a later `resume` repeated no row |
| `delete --drop-unpublished` opens held rows. | kafka | held with one broker down, **not with all three** |
| A restore from the archive opens a lost job's held rows in order. | commands | held |
| A job from an export goes on in the same topic. | kafka | held |
| Other producers' records wait behind held rows, and none is lost. | kafka | held |
| A second job on a topic is refused, unless it has `accept=shared_topic`. | kafka | held |
| A slow broker sits out, is named, and returns. Records are then as safe as while one broker is down. | broker-disks | held |
| Brokers recover by themselves from any crash with one old or empty disk. | broker-disks | held |
| A cluster of 2b5a7ad3 upgrades one node at a time, with no output lost or changed. | operations | held |

## How

Each node was a process in a network namespace of its own: three metastore members, two coordinators, three of Takt's brokers, and three to six workers.
The fraud job read 300 to 1,000 records a second, and wrote six partitions. Two such clusters shared eight cores of a machine whose load was 70 to 200, so no time is judged.

- **The record.** A plain Java producer noted each acknowledgement, and a plain consumer followed the sink. At the end the job was stopped, all brokers were killed and started, and both topics were read again.
  The two readings had to be equal, and every score that of a loop which shares no code with Takt.
- **The witness of order.** Once it had a row or a listing, it asked for all end offsets. The rows of earlier batches had to lie before those.
- **Rows were held** in two ways. Each fsync of the brokers took 120 ms while the workers froze for 0.8 s, or the topic of rejects took no row for a while.
- **That they were held** was seen by a plain fetch, which got nothing just below the high watermark. Sitting out was seen in the in-sync sets, and in the status.

## The runs

| Commit | Settings | Faults | Records, all right | Looks of the witness |
| --- | --- | --- | --- | --- |
| c6999177 | no twin | The next run's first seven rounds. | no verdict: the script read a moving topic to its end, and gave up | |
| c6999177 | no twin, an archive | With rows held: a leader and a worker killed; all brokers killed while one sat out, and that one started first; the same with an empty disk; cancel, with a flowing and a stuck sink; a leader and a worker frozen; another producer; an old disk; all workers killed and the job restored. | 432,192 | **9 of 1,036 lacked a row** |
| c6999177 | hedged pairs, in the status from the third round on | With rows held: another producer; a leader and a worker killed; a whole pair struck; stop while a leader dies; an idle job while all brokers restart; export. Also all brokers killed while one sat out, with an old disk. | 220,388 | 1,436, all right |
| 2b5a7ad3 to c6999177 | twins | Every node upgraded in turn, with backlogs between. Then a leader killed with rows held, and a broker that sat out. | 505,370 | 4,853, all right |
| f2e02599 | no twin | Five times, the broker that led most partitions sat out. | 67,396 | **14 of 533 lacked a row** |
| f2e02599 | hedged pairs, in the status in the last three rounds | With rows held: a leader and a worker frozen; all workers killed; a leader's disk emptied as the coordinator died; every node killed; export. Also one broker emptied and one frozen while the third sat out. | 275,857 | 954, all right |
| f2e02599 | no twin | `release`, `delete` and a shared topic, with rows held. These count rows and their order in each partition, and check no score. | 166,368 rows, each once | |
| 2b5a7ad3 to f2e02599 | twins | The upgrade again. | 92,282 | 2,489, all right |
| 8d94f939 | twins asked for, and refused for load | With rows held: a leader cut off from two workers; one worker killed and one frozen; cancel. | 64,475 | 647, all right |
| 8d94f939 | two clusters | The second cluster's job was refused beside a running job, a stuck one, and from an outdated export. A job from an export raced the exported job's `resume`, and failed by name. | 33,809 rows, each once | |

- In the second and third run the script left `key=txn_id` out of the new job's sink. Takt refused that rightly, and the submit was made by hand while the load went on.
- In both upgrades, twins were in step only once the coordinators were upgraded, so none ran while the brokers and the metastore were. In the first, the old sink was up to 50 s behind on the starved cores. No held row was seen until the last node was upgraded.

## What broke

**A former leader answers with old end offsets.** The witness failed only while a slow leader began to sit out. A second witness then asked all three brokers at once, and noted their leader epochs.
In 534 looks, 44 answers lacked an earlier row. Each came from a leader of an earlier epoch, and in the same look the new leader had the row. It lasted up to 0.9 s.
So the rows were in their partitions, and the slow broker had not yet heard that it was deposed. Kafka's leaders have no lease, and sitting out makes this the usual case.
The first witness is unchanged, and still fails there. [The guarantees](../../docs/guarantees.md#what-kafkas-clients-see) now name the limit.
It has been [mended since](../bugs/R6-former-leader-names-an-old-end.md). In one run each of `slow` and `starved`, none of 426 and 421 looks then lacked a row.

**`delete --drop-unpublished` opens nothing while the brokers are down.** It prints `deleted` and exits with 0, and the rows stay held once the brokers are back.
Only an event says that `takt release` is needed. This is not fixed, and [the manual](../../docs/kafka.md#the-gate) now says so.

**A refusal calls a running job ended.** If another cluster's job runs, but its sink is stuck with rows held, a submit is rightly refused. The message says that the job `has ended`, and offers
`takt release` if it is lost. Beside a running job that would open rows out of order. This is not fixed.

## Not tried

- A loss of power. A kill keeps the page cache, so these runs do not test that a leader's sync beside its followers is finished before it acknowledges.
- High rates, many partitions, TLS, eager pairs, `order=partition`, compacted sinks, share groups and a full disk.
- A job that loses its turn while its whole cluster is frozen.
