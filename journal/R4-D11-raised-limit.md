# Rows missed their topic though `max.message.bytes` was raised

**Found by** the independent test of Kafka, at c9991584. **State:** fixed.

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
