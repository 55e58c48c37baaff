# Y1: an added output halted the whole sink

**Found by** stress tests, at 2b5a7ad3. **State:** fixed.

**How it showed.** An upgrade added an output whose topic had 2 GB of another producer's records, and no topic got a row for 44 s. If that topic was at its retention, none ever did.

**Causes.**

1. `AddedTopic` pinned each partition's start, so the first look read everything. That was meant for a restored cluster, whose job may have written there before.
2. A search that met deleted offsets failed, and began anew. One that ended found its tip expired, and moved it to the start, which had expired again by the next look. A job that is resumed on a busy shared topic could meet that too.

| option for the start | verdict |
| --- | --- |
| The present end | After a restore to before the upgrade, it passes over the job's rows. A broker that has forgotten the producer then takes them again. |
| Ask the leader whether it remembers the producer | It forgets after a day, and Redpanda at any time. |
| The end when the job first added the topic, noted in `TOPIC._claims` | Taken. The first note holds, as with claims, and it outlasts a restore. |

An upgrade that 2b5a7ad3 made has left no note. If a restore forgets it and it is made again, only the check of the list of batches tells, as it does for any batch that was listed.

**The search** now goes on from the new start when retention overtakes it. If it finds nothing, the tip moves to the end that it has read to. So a topic is read once at most, also under a pin of 2b5a7ad3.

**Leads that were none.**

- `widen` takes the last output for the rejects. Every sink is told of the rejects, and they are last, also with `--sink rejects=ELSEWHERE` (`JobSinks.context`). `AddedOutputTest.oneGetsItsOwnTopicAlsoIfTheRejectsGoElsewhere` shows it.
- An added topic's tips have era 0 after `accept_cluster`. An era counts accepted losses, and a move replaces the ids of all eras. `AddedTopicTest.inAnAcceptedClusterItsRowsHaveAProducerIdOfThatOne` shows it.

**Tests.** `AddedTopicTest`. Retention that overtakes a search in mid-fetch is shown only on real processes, by a topic of 1 GB behind a narrow link.
