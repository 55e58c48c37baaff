# K6: a frozen broker stopped every decision for 35 s

**How it showed.** The fraud job read a topic of six partitions that its submit had made on three brokers, and one partition was idle. When that one's leader was frozen, no record of
any partition was decided for 35 s. The wait is that of [W16](W16-faults-move-records.md), and it still left cases in which a fault moved a record to another batch (W16, [N242](N242-future-time-while-down.md)),
or a fast clock held later jobs up ([C13](C13-clocks-and-cuts.md)).

**Cause.** A record's batch followed from a time that its producer chose, and the log does not keep when it came. Each of those entries proves that no rule on such a log is right. `LogAppendTime` was the
documented way out, but Takt's own topics did not have it, and it did not end the waits. A reader guessed the setting from the records that it had seen. So it still waited for an empty partition,
for one that had ever shown a transaction, and, after the setting was changed, for any that had shown an older record.

## The fix

- A topic that a submit creates has `LogAppendTime`, unless its address says `timestamps=producers`. Sinks and `takt load` make their topics as before.
- `TimestampsWatch` reads the topic's setting, and `PartitionEnds` waits for no producer while that is the brokers'. The guess is gone. The waits for replication and for a confirmed leader stay, since they guard records that
  are in the log and stamped already.
- On such a topic the brokers' clock is the topic's. A job that is over 3 s ahead of it follows it without a second witness, and so does the submit when it opens batch 0.
- A submit on any other topic says in a line what the waits cost (`Source.notices`).

No stored format and no `Semantics` changes. The waits decide only which seals are proposed, and batches follow from the stored seals as before.

| how a reader could learn the setting | verdict |
| --- | --- |
| Store it at the submit | It misses a later change, which is the upgrade step of every existing job. |
| From the last record of each partition | An idle partition shows nothing new, and that is the one that waits. |
| Ask when a wait is about to begin | It costs nothing in calm, but a topic that has lost the setting closes a batch before the answer comes. |
| With the admin client | Workers have none, and it may draw the frozen broker. |
| **Ask every 2 s, once a process, on a connection that is about to fetch** | One small request. Until it is answered, and if the brokers hide the setting, the reader waits, which costs only time. |

## Clocks that differ

A seal stores an offset and a time, a record's time never falls below the one before it, and a timestamp beyond the next seal is ignored. None of that asks who stamped the record, so jobs agree whatever the brokers' clocks do.

| the clock | what happens |
| --- | --- |
| A leader's is ahead | Its timestamps are ignored, and its records go in the batch that is open when they are read. Since [N451](N451-records-before-their-turn.md), that is so only beyond 30 s. |
| A leader's is behind, or a new leader's goes back | Its records are late, and go in the next batch that is cut. |
| The cluster's is ahead of the metadata leader's by over 3 s | The job runs by the brokers' clock, and shows as behind by the difference. |
| That clock then goes back | The job keeps the offset that it had. Following would stop it until the clock had reached its cuts again. |
| It goes back under a job that was on time | The job's cuts have passed it, so the job keeps its own clock. |

C13's entry tried to let the brokers alone outvote a job, and found that it set a right job on slow brokers back by two hours. That was since the producers' clock, and the job's origin, were the right one. Here the
records are on the brokers' time too, and the submit takes the origin from it. So a right job on slow brokers and a fast job on right ones are the same case, and both answer at once. The price is that the first shows as behind.

## Results

One run each, with all nodes on 4 cores that tests were also using.

| case | result |
| --- | --- |
| The freeze above, for 40 s | All 1,595 records that the other brokers acknowledged meanwhile were decided, the slowest 0.7 s after its acknowledgement. |
| A broker whose clock is 2 h behind (libfaketime) | 8 records were answered after 104 to 225 ms, none was late, and a later job made the same batches. |

## Wrong guesses

- The run with the slow broker failed at first, in the submit. Readers raise the limit on timestamps of the topic of cuts when an entry is refused, but the submit's own first entry did not. That was so before this change;
  the test of C13 had set only the readers' clock. `PlainWrites` now raises it too.
- The first tests let the scripted clock stand, so that any wait would last for ever. So did the reader's pause before it asks again who leads, and they hung. They now let the clock run, and fail at the first wait for producers.

## What is left

A transaction's records are stamped when they are written and surface at the commit. A running job takes them as late, and one that was down puts them by their stamps. Dating them by the commit's marker would end that, but changes what jobs compute, and was not tried.
The same holds for a broker whose clock is off. Both are assumptions in `docs/guarantees.md`, with all that remains of producers' timestamps.

A busy partition that falls silent still gets three times the grace. That was for slow producers, but it also covers a broker that is up to 150 ms behind, and no fault lengthens it.

**Tests.** `BrokersTimestampsTest`, `TimestampsTest` and `AgreementTest`. The tests that were marked for W16, N242 and C13 now run on a topic that a submit makes. Beside each is one of what holds with producers' timestamps.

## An independent trial

One run each, on 4 crowded cores, with three brokers, idle partitions and a transactional producer.

| case | result |
| --- | --- |
| Each broker in turn frozen for 14 s, and killed | Decisions stopped for 2.3 to 3.8 s. Every record outside a transaction was in the batch of its timestamp, to within 8 ms. |
| A freeze with `CreateTime`, and `LogAppendTime` set 15 s into it | The wait ended within 2 s of the change. |
| A second job, a backfill and a range over those faults | The jobs had the same 69,125 rows, and the range the same batches. |
| One broker 10 minutes behind and one as much ahead | No job waited, and a second job and a backfill had the live job's rows. Two thirds of the records counted as late. |
