# K10, K2: a user's `Sink` could not tell a cluster from its copy, and old shards kept no order

## Two copies of one cluster

**How it showed.** Both copies of a cluster's folders have the same job, and so [stored the same writer](K10-a-sink-stores-its-writer.md). A copy whose commit was fenced found just the progress that it had tried to store, and went on.

**Fix.** Each opening of a `Sink` gets a random `SinkContext.writer`. Each shard has an entry, `ShardOwner`, with the id of its last claim and the batch at which that found it. A claim that finds the shard further on under another id fails the job.

The earlier entry rejected ids for each claim, since "the metastore would have to keep every id that may yet commit". That was wrong. A claim reads the entry, claims, and may write only if it can replace that very version.
So the claims that write follow one another, each has fenced all before it, and one id is enough. It need not be stored before the claim either.

| option | why not |
| --- | --- |
| A new id for each claim, and not each opening | Sinks read the id from the context that they were opened with. It would need a new method, which no existing sink has. A copy of folders always opens its sinks anew. |
| A list of ids, pruned after each claim | Two writes for each claim, and a slow claim could be pruned just before it commits. |
| Keep the found writer, and not the found batch | A database that is put back to an older state would look like a rival's. |

It applies from semantics V6, which a job gets only once all nodes can read the entry. A `LogSink` keeps the job's id, and only an open sink shows its kind, so a `Sink` is opened twice.

On real processes with PostgreSQL, with one shard and with three, one copy failed by name and the other went on, with each row once and in order. That was one run each. The release before also stopped one copy in that run, since the copies did not keep level, so only the test below shows the bug.

**Cost.** A read and a write of the metastore for each claim; not timed. A restored cluster now also fails if its sink has got batches since the backup that the backup had already committed, under a later opening.

**Several shards.** Each was won by its own first commit. If the copies won different shards, both failed, but the batches until then could be from either.
Now **no shard commits beyond what this cluster has committed of shard 0** (`ShardLead`). Only one copy can commit shard 0 past the batches that both have, so the sink holds one history.

| option | why not |
| --- | --- |
| The gate that [jobs from an export](K10-a-sink-stores-its-writer.md) have | It is open in the copied metastore too. |
| A gate for each attempt or opening | An original that runs on has passed it long ago. |
| Each shard waits for this cluster's commit of the batch before | It needs no commits in series. But the copies may differ in which batches are empty, so every shard must read all others' entries for each batch. |

**Its cost** is for sinks of several shards alone: a batch shows one commit and one write of the metastore later. That was not timed. In a backlog shard 0 takes the following batches that are not its own, so the extra write comes once a turn.
The first draft could deadlock: after a claim, shard 0 waited for an idle shard that waited for the lead. It now learns from the log which batches had rows. The test is `OwnSinkTest.noShardFollowsACopyOfTheClusterThatHasWonShardZero`.

## A `LogSink` without `claimFrom`

Its default did nothing, so two jobs from one export both filled it. `submit --from` now refuses it, with the same way on as for a `Sink` without `lastWriter`.
A default that fails would have stopped such jobs that already run, and only after the submit. To call the method at the submit would win the claim for a job that may then be refused, so the check is by reflection.

## Turns for old jobs

**Cause.** A job that began to publish before V5 [kept dividing its batches](R4-K2-shards-take-turns.md), since a switch "needs a stored batch that no replaced publisher can pass".

**Fix.** The shards' bounds are such batches. One write stores the highest of them in `turns-N`, and touches each bound. A publisher that still divides cannot raise its bound after that, so it claims anew and finds the entry.
A shard that is behind the entry's batch divides up to it, and then claims anew. The entries of V5 jobs hold their first batch, and so mean the same.

The plan was to stop the job in its own upgrade, and switch while all shards are level. That would wait for a sink that may be away, and needs the leader to know a sink's shards.

**Tests.** `SinkAcrossRevisionsTest.orOnACopyOfThisCluster` and `OwnSinkTest.shardsOfAJobOfAnEarlierReleaseDivideNoBatch` were expected failures.
`theyTakeTurnsFromTheFirstBatchThatNoneMayHaveWritten` and `aSinkOfLogsWithoutClaimsTakesAJobFromAnExportOnlyIfThatIsAccepted` are new.
