# A topic that the login may not see counted as absent

**Found by** the independent test of logins, at c9991584. **State:** fixed for sinks.

**How it showed.** A job from an export was given one output's topic as a sink of its own, with a login for that topic alone. The submit passed, and 10 of 30 rows came twice.

**Cause.** `KafkaSink.filled` looked for the old sink's `_batches` and `_progress` in the list of topics, which leaves out what a login may not describe.

**Fix.** If the sink's topic has records, those topics are asked for by name, and a denial is a refusal that names the ACL. An empty topic needs no further ACL, nor does a sink whose own listing has the job.

At first any sink `A.B` with records asked for `A._batches`, so a login with just the manual's ACLs was refused for a shared topic `team.alerts`. The independent test of the fix found that.
Now only a sink that the export names is asked for by name (`ExportedTopics.requireListingsInSight`), and any other is read if the login sees it. A hidden sink of another job from the same export goes unnoticed: to that login it looks just like `team`.

| other use of the list | verdict |
| --- | --- |
| `TopicNames.byTopics`, `namesWithoutFacts`, `requireFewPartitions`, `createIfMissing` | Safe: the submit goes on to describe the topic, or is refused. |
| `KeysTrace.provide`, `OpenClaims.free` | Not changed, and not reproduced. A login that loses its ACL on the prefix `takt-` takes the keys' topics for absent. Asking by name would stop the trimming for a login that never had it. |

**Test.** `SinkSuccessionTest.aListingThatTheLoginMayNotSeeDoesNotCountAsAbsent`.
