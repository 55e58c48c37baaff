# Proof closes a Kafka batch

**The problem.** The same log must give the same batches ([A2](R4-A2-guesses-closed-batches.md)). A record's time is the highest stamp up to it, so a committed record of a later batch proves that a batch has ended. A quiet partition has no such record, and Takt guessed.

**The rule.** With `LogAppendTime`, a batch that ends at T closes only if every broker that could stamp a record has said, after T, that it has none that the reader lacks.

- The leader names its log's end, which covers every append that it has stamped. The reader reads up to there, so it waits for replication and for open transactions.
- Each other listed copy says that it knows of no later epoch. A broker stamps only as a leader, so it has stamped nothing by then. The questions go out together, and the proof reaches to the earliest answer (`EndProof`).
- On Takt's brokers each answer has a *tick*: the broker's own time, below which it will stamp nothing (`StampClock`). "After T" then goes by the brokers' clocks.

## Where the tick goes

| option | verdict |
| --- | --- |
| A control record that the leader appends on request | The only complete one: it outlasts restarts and any step of a clock. It costs a round of replication and three fsyncs for each quiet batch, and an estimated 70 MB a day for an idle partition. It takes offsets, which shows in every consumer's lag and in the job's backlog. A reader of c9991584 without stored cuts would ignore its stamp. Not built. |
| The reader sends its time, and the broker stamps no lower | No wait for a slow clock. But a fast reader, or any client that may describe the topic, would change other people's timestamps. Not built. |
| The leader's time in its answer | A follower with a slow clock takes over within milliseconds in a planned move, and stamps into a closed batch. |
| **Each copy's time in its answer** | Kept. No write, no offset and no further request, since the copies are asked anyway. It uses the timestamp of `ListOffsets`, which Kafka leaves at -1 for a log's end. Consumers' look-ups are unchanged. |

`StampClock` stands through a step back of up to 30 s, and follows a longer one. Standing without a limit would freeze all stamps for years after a clock that was far ahead is set right.

## Unchanged Kafka, with no write

`ListOffsets` does not take the log's lock, and `DescribeProducers` does. So the reader sends that first, and dates the end by it (`EndQuestions`). It needs only Read, and Kafka 2.8. Its answer grows with the partition's producers. A broker that gives no tick gets the whole `grace_ms`, 50 by default, for its clock.

No read-only rule covers that clock. Take two runs that are alike until the reader has closed a batch, but for a leader's clock that is a second behind in one. An idle log holds no new stamp, and the answers about a log carry no time, so the reader closes it in both. The next record is late in one. A reader that never closed it would never answer on an idle partition. The metadata quorum's description has only the controller's clock. `CreateTime` has the same proof, in [W16](W16-faults-move-records.md), and keeps its cheaper guesses.

## Transactions

| option | verdict |
| --- | --- |
| Date records by the marker that makes them readable | Other partitions would go on while one is open. It changes what jobs compute, so it needs version 2 of the cuts, a new `Semantics`, and all jobs of a topic to change together. Not built. |
| **Keep their stamps, and wait for the marker** | Kept. It is what a backfill computes already, on any brokers. The job is as late as the longest open transaction. |

Dating by the marker was weighed again once a new `Semantics` was to be had. A record's time would then be that of the last marker of all transactions that are open at its offset. A reader that starts in mid-log cannot see which those are, and the marker can lie gigabytes ahead of a record that it must date first. Waiting stays. So a producer that commits once a minute makes all of a job's sources a minute late. Such a topic is better off with `CreateTime`.

## Brokers that give no proof

| option | verdict |
| --- | --- |
| Wait, as de48efcf did | A broker that refuses the question stops a quiet partition for good. This was one reason to take that commit back. |
| Take an empty fetch for the end after any error, as c9991584 did | One passing error moves records. |
| **Guess only where no proof has ever come, and refusals have lasted a second** | Kept (`RefusedProof`), and never on Takt's brokers. It costs such brokers a second in each attempt. A proof is tried again 2.5 s after the last refusal. Tested on scripted brokers only, and not on Redpanda or an old Kafka. |

de48efcf had two more stalls, found by reading. A copy that had not yet heard of a new leader counted as having answered, confirmed nothing, and was never asked again. And a copy with a failed disk confirmed nothing, though it cannot lead.

## Formats, and c9991584 side by side

Only the moment at which a seal is proposed changes. The cuts keep their version, and stored batches replay as they ran. A worker of c9991584 guesses until it is upgraded, and all follow its seals. A broker of c9991584 gives no tick, and so counts as unchanged Kafka. Old workers ignore ticks.

## What it costs

- A quiet batch asks every copy, where it asked the followers four times a second. A follower that holds another fetch of the same reader answers up to 50 ms later.
- On unchanged Kafka, 45 ms more of grace (135 after a burst), and one more round trip.
- A silent follower stops quiet partitions until the brokers drop it or it counts as out of reach, which takes up to 5 s.
- An open transaction or a slow clock delays the whole job. Its status says which, and no worker is left out for it.
- A leader that serves only brokers stops a quiet partition. Takt moves the lead on its own brokers, and does not on a user's input.

## What is left

Takt's brokers have since come to [share one time](R4-brokers-share-one-time.md), so on them it takes two wrong clocks to do any of this.

- The clocks of unchanged Kafka, as above.
- A stamp over 30 s ahead is still ignored. Believing it would stop the topic's jobs until that time, which can be years.
- A tick is not stored. A clock that is set back while its broker is down, or by over 30 s, breaks its promise. The control record would end this.
- A follower that is out of reach is passed over if another confirms. Otherwise one that serves only brokers would stop the job for good. That is wrong if it was elected while both others are cut off from the controller, and are not from Takt.
