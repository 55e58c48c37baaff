# X1 and X5: two jobs on one sink

**Found by** ordinary use, at 2b5a7ad3. **State:** fixed.

**How it showed.** A shadow job was given a live job's `--sink`, and 100 payments gave 200 rows. A second job's export went on in the first job's topic, and 300 payments gave 200 rows, or 400. Every command exited with 0.

**Cause.** Claims and markers carry the id of a job's first ancestor, and each check asked only about that id. Any other job counted as another producer.

## Running jobs

| option | verdict |
| --- | --- |
| A lease in `TOPIC._claims` | A second way to own a sink, with a timer. A deleted cluster would hold it until that ran out. |
| Check at the first write, as claims do | The submit would exit with 0, and the job would fail later. |
| The leader compares its jobs' topics | Taken. It is exact within a cluster, and costs nothing unless two names are equal. |

`SinkTurns` checks each way in which a job begins to fill a topic: submit, resume, and an upgrade that adds an output. Equal names on other brokers are told apart by the clusters' ids, off the loop.
If the other job's brokers are down, they count as others unless our topic of claims has a trace of that job, so one Kafka's outage refuses no resume on another.
The leader then looks again, and the last look is in the same turn of the loop as the admission, so two submits at once cannot both pass. Two jobs of earlier releases may be resumed beside each other, since they had no way to say that they share.

Another cluster's job shows only in `TOPIC._batches`. If the last marker there is another job's and under 3 s old, the submit watches for the rest of those 3 s, and refuses if the list grows. That misses a job with longer batches, or one that is held up, and a resume does not look.

The consent is `accept=shared_topic`. The pin already stores what is in `accept=`, and `reconnect` already adds to it, so no format changed.

## The seam

The check needs the last job's input and its end.

| option | verdict |
| --- | --- |
| Put offsets into each marker | Publishers compare markers byte for byte, also across releases. And each batch would pay for thousands of partitions. |
| Compare the batches' times | Jobs that are stopped by hand never end in the same batch, so nothing would pass. |
| Put the input into the claim | Old nodes refuse a claim with a further key, and the pin would have to carry it to the workers. |
| The submit notes the input beside the claims, and the end comes from the commit log | Taken. |

Claims give the order of the jobs, since each start after a stop claims. The last marker covers a resume after a failure, and a mirror, whose claims name another topic id. Unrelated jobs and those that share are passed over.
The end is known only while the cluster has that job, and the sink lists just its committed batches. All else is refused: unknown is not safe.

**A wrong guess.** Equal offsets seemed enough. But a window closes when a partition falls idle, and a timer fires by the batch clock, so a job that was stopped later may have given rows that the other never did. Such jobs are refused even at equal offsets.

**Cost.** A submit reads `TOPIC._claims` and appends one record. Right after another job's stop it waits up to 3 s. A topic whose last job was of an earlier release, and is deleted, takes an unrelated export only with `accept=shared_topic`.

## The resume of a replaced job

At first a replaced job could be resumed once its successor had stopped, and repeated that one's rows. A resume now makes the seam's check against each job that has claimed the topic since, on the same input.
Equal offsets pass, so a successor that never read a record bars no way back.

| option | verdict |
| --- | --- |
| Mark the replaced job's record at the submit | A new stored field, which misses another cluster, and is wrong if the successor never writes. |
| Read the sink's claims at the resume | Taken. They outlast a deleted successor. |

A resume did not need the sink's brokers before, and should not fail with them. So it gives them 5 s, unless the cluster has another job with that topic's name: then they must answer.

## Turns, read by the publishers

The checks above run once, in one leader. That left three holes: a job of another cluster with long batches or held up, a resume with silent brokers, and a successor of an earlier release.
One rule closes them: **a job has lost its turn at a claim, by a job on the same input, that its last submit or resume had not seen.** `Turns` works that out from the topic of claims alone, so all clusters agree. Each submit and resume notes how many records it had read, which makes its note a conditional write: of two that race, the first claim wins and the other is void.

| option | verdict |
| --- | --- |
| A turn stays open until its job writes that it has left | Exact, but a cluster that is thrown away or a job of an earlier release never leaves. That refuses ordinary use. |
| The newcomer bids, and a running job objects within 3 s | Every publisher polls, and every submit waits. |
| Refuse each resume while the brokers are silent | The last release allowed it, and nearly all such resumes are sound. |
| Publishers read the claims before each write | A round trip more for each batch, and the claims' broker could stop a sound job. |
| Publishers read them only after a pause | Taken (`TurnWatch`). No submit passes beside a job that lists, so a job's own writes are its lease. |

- The note has the job's interval and cluster. A job of another cluster counts as running for an interval and 3 s after its last sign. Within its own cluster the leader knows better, so deleting a job with long batches bars nothing.
- A job of an earlier release left no note, and could not say that it shares. `Succession` tells from the list of batches whether the two ran side by side. If not, it has taken the place.
- The resume of an exported job passed beside its successor, and the job then failed at its claim. The resume now reads that claim.
- `delete` advised a resume, which a job that was taken over cannot follow. The leader may not ask the sink there, so the refusal names both ways.

**What stays.** A held-up job on *other* input goes on beside the newcomer: no row is repeated or lost by that. A job that wakes between a newcomer's look and its claim is found by the lister's look a second later, since Kafka cannot make a write to one topic depend on another.
Sinks with different topics in their addresses have different claims, so only submits and resumes compare those.

**Tests.** `SinkTurnsTest`, `TurnWatchTest`.
