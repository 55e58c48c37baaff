# Publishing behind the gate

**The problem.** Strict order cost one round of replication for each batch. A sink whose rounds took longer than a batch fell behind without end, and one with a backlog never sped up.
[The formats](protocol-6.md#the-gate) give the brokers' side. This entry has the publisher's.

## One round, three rules

`Publisher` held its state in eight nullable fields and three flags, and the order of batches was a condition inside the loop that handed steps to the appender.

- `Publisher` now has a sealed `Phase`, and `SinkSession` a sealed state for the logs. `SinkOpening` has the steps of a first opening.
- Every prepared step goes to the appender at once. `LogTail` holds a log's end, its committed chunks and the index up to which it is *open*. The next write is a function of those, with no clock.
- `ReleaseRule` has the only differences: which steps are open, and how far beyond that a log may be written. The gate is one line there.

Publishers need not agree on the rule, since "open" means the same under both strict ones. So a publisher takes the gate when it can, with no message and no stored switch.
`Bypasses` and `ReleasePoint` stay, against the review's hope: they are about memory, not order. A stalled log pins its steps, so the others need a second reading of the commit log.

## Openings

| question | choice | why |
| --- | --- | --- |
| Must an opening arrive? | No. | Each write carries what is open, and a log's last chunk goes unmarked in its turn. Openings only show rows sooner, so they need no answer, retry or storage. A sink that is on time sends none. |
| Which offset? | A confirmed tip's, plus the rows since. | Another producer's records can only make that too low. Counting back from the log's end would open too much. |
| Open rows that are not yet acknowledged? | No. | After a restore of the cluster, the rows at those offsets may be forgotten ones. It costs one one-way trip, in a backlog only. |
| When does a write go? | All of a publisher's logs together. | The prototype found that logs out of step take turns on a connection. |

**A wrong guess: nothing has to be stored.** Each publisher can ask its partitions' brokers whether they know the gate, so the plan at first had no `gated`.
A storm on real processes killed a broker and then a worker. The new publishers could not ask the dead broker, wrote in turn, and were 14 s behind where they had been 1.5.
The plan now lists the brokers that answered at the opening, and publishers ask only the others. Jobs of earlier releases have no list, and so keep that weakness.

## A job that ends with rows held

| option | verdict |
| --- | --- |
| Open all at the end | It breaks the order. |
| Publish all that is committed | A cancel would no longer stop an hour's backlog of wrong rows. |
| Store the last opening in Kafka's metadata | The rest stays held, and hides the next job's rows. |
| **Go on in turn until nothing is held** (`Drain`) | Taken. The first publisher asks the brokers, and the others stay while they hear from it. |

The first form of that question counted openings in memory. It then said "nothing" just before the last rows went out, and a new leader would have closed them again. It now answers by marks alone.
The drain is not durable: if its workers are lost, or the sink stands still for 10 s, rows stay held. A submit then refuses by name, and a resume, `delete --drop-unpublished` and `takt release` are the ways on.

## What else had to know

- **Takt's source** takes an empty answer below the end for damage. So it passes the gate, like the sink's audits. Held rows are committed, and count in the ends by which it cuts.
- **A restored job** needs nothing new. With an archive, no row is written more than 5 s of batches ahead of the listing, held or not, and a takeover already allows for those. That caps a round at 50 batches of 100 ms.
- **An accepted loss** starts a new producer id, and the rows that would have opened the old one's are gone. The first look releases them.
- **Nodes of 0.5.0** would take held rows for lost, so only jobs of semantics V6 hold any.

## Brokers that Takt does not run

They take one record batch for each partition and request, and read nothing more from the connection until the copies have it. So a write sends all but its last record batch with `acks=1`, and the last acknowledgement covers them all.
A leader that drops those must refuse the next sequence. It does only if it knows the producer, so this needs a replicated write to the partition within the last minute.
It serves `order=partition`, a sink with one partition, and large batches. Each step still costs a round trip to the leader, so it gains nothing where the leader itself is far.

For strict order the limit stands. The status names the slow broker by timing small questions to each copy, since a write's time names none (`SlowCopy`).

## Measured

Single runs of the fraud job on real processes, on one machine that others loaded heavily, with logs in memory. Every answer of the first five rows was checked, and the witness of order never failed.
The script wants six cores. On four it was late before its fault, so those rows only compare.

| run | cores | result |
| --- | --- | --- |
| One broker's packets take 50 ms each way, in turn | 4, beside a build | 48 s behind and growing |
| The same with the gate alone | 4 | steady, 2.1 s behind, of which the commit took 1.2 |
| The same with slow copies sitting out too | 8 | 10 batches a second, at most 0.1 s behind; p99 470 ms |
| Rounds of about 100 ms, and workers freeze for 5 s | 8 | the backlog went at 36.5 batches a second; on time after 2.1 s |
| Twins; a broker is killed, then a worker, then one freezes; all links slow | 4 | 13 s behind at the end without `gated` in the plan; 1.2 s with it and slow copies |
| Three brokers freeze for 10 s, at a million records a second from the synthetic log | 8 | 3.3 times real time, from the first listed batch; on time 8.5 s after they woke. Beside a build: 1.9 times and 20.6 s. |
| One broker freezes for 10 s, at 300,000 a second | 4 | 9.1 times |

Every node was also killed at once, three seconds into the catching up after a stall: all 100,000 records were answered once, in order. Nothing checked that rows were held at that instant.
On unchanged Kafka with the delayed broker, the sink fell 16 s behind, and the status named that broker: 107 ms against 3. The `acks=1` steps were not timed.

### Encoding

At a million a second the threads that split and encode took about 870 ns a row on that machine, as much as the job's lanes. So CPU probably bounds the catching up there, and the goal of 5 times was missed.
A loop over real blocks took 440 to 660 ns: 130 to split, 20 to unpack, 45 to sort, and 250 to spell, frame and compress. Its profile is flat, with no method above 5%.

| tried | split, ns a row, in three turns | verdict |
| --- | --- | --- |
| as it is | 131, 129, 165 | |
| A key's digits in kept arrays, so that routing makes no object | 147, 159, 193 | no gain; dropped |
| No look-up of a row's shape if a table has one | 148, 171, 140 | no gain; dropped |

A build ran beside those, so a gain under a quarter would not show. The 250 ns need a sink that takes columns, and routing where rows are made, so that they are packed once. Neither was tried.

## Tests

`GateTest` has the simulator's sink with a witness for each row that it serves, and storms with twins, kills, stalls, elections and lost ends. 80 seeds passed.
All of the simulator's tests of sinks, restores and seeds were also run once with the gate forced on. The four that failed are those that expect a sink to fall behind.
`SinkGateTest` and `HeldRowsTest` use real brokers.
