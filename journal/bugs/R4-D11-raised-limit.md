# Rows missed their topic though `max.message.bytes` was raised

**Found by** the independent test of Kafka, at c9991584. **State:** open; fixed in part.

**How it showed.** A reject named the limit, and the operator raised it. Rows of 1.5 MB went on going to the rejects, also after a stop, a reconnect and a resume.

**Cause.** The plan held the limit for life. A row's log fixes the sequence of all later rows, so every publisher, refill and heir must judge each row alike.

**Fix.** The leader reviews each running sink (`SinkUpkeep`, `SinkReview`). Another limit goes into the pinned sink with its first batch, as a parameter's value does: the job is fenced, and that batch is the first that is not committed.

| who else could disagree | what keeps them alike |
| --- | --- |
| a publisher that slept through the change | It reads the job's record once for each new attempt in the log, and takes no batch if `sinkRules` has risen. |
| a gatherer that did | `sinkRules` is part of the terms that sections are sent under. |
| an heir | The change is a decision, so no batch runs before the archive has it. The facts carry the limits. |
| a cluster from a backup | The first batch is not below what the sink lists. A limit that the backup lacks cannot be known. By reading, the job then fails at rows that it does not know. |

| where the limit could be agreed | why not, or why |
| --- | --- |
| Nowhere: wait until the topic takes the row | One large row would stop the sink, against the manual. |
| In `TOPIC._claims`, when a large row comes | A refill must count rows as they were placed, just when Kafka has lost records. `logOf` would wait for the network. |
| In the pinned sink | Chosen. |

The limit also falls again, down to the plan's. Otherwise a limit that was raised for a moment would leave the sink waiting at the next large row.

**Cost.** A connection and a few requests from the leader every 5 s for each sink, and less often with over 25 jobs. A change pauses the job as a `reconnect` does. Version 5 of the pinned sink and of the job record, and 3 of the facts.

**Tests.** `SinkLimitsTest.aRowReachesItsTopicOnceTheLimitIsRaised`, `SinkReviewTest.eachBatchKeepsTheLimitThatItHadAlsoInAnHeir`, `SinkRulesTest`.

## A resumed job kept the old limit

**Found by** the independent test of that fix. **State:** fixed.

**How it showed.** After a stop, a raise and a resume, 50 of 50 waiting rows went to the rejects. A limit that was lowered during a stop held the sink up.

**Cause.** Only running jobs were reviewed, so the backlog ran before the first review.

**Fix.** A resume reviews the sinks first. Reviews of all jobs at rest would cost requests for as long as those exist, and still miss a change just before the resume.

**Cost.** A resume waits for the review, for at most 3 s. After that the job runs with its old limit until a review ends.

**Test.** `SinkRulesTest.aResumedJobTakesSuchAChangeBeforeItsNextBatch`.

## A limit that falls while large rows flow holds the sink up

**Found by** the same test. **State:** open, and no fix was tried.

**How it showed.** The sink and `stop` waited, by name, until the limit was raised again. No row was lost.

**Cause.** A large row is committed before the next review. Its log is then fixed, since a publisher may have written rows by that count. The manual now says to lower the limit during a stop.

**Test.** `SinkLimitsTest` shows the wait and the limit that it names.
