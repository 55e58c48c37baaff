# K10: two clusters could fill one `Sink` (the rest of W5)

**How it showed.** Two jobs from one export, on two clusters, both ran on in a user's `Sink` if they kept level. So did two on one cluster whose `pin` gave different texts. Each batch came from either, and they may cut their input differently.

**Cause.** A job whose commit threw, and which then finds just the progress that it tried to store, cannot tell whose it is. [The earlier fix](W5-sink-topics-and-rivals.md) kept the order of claims in the metastore, which knows one cluster.

**Fix.** A commit stores the job's own id beside the progress (`SinkContext.writer`), and a claim gives it back (`ShardWriter.lastWriter`). One rule is left: another writer may have filled a shard only up to the export from which this job starts.
The first to commit shard 0 wins, since that fences the others. The other shards wait for that commit in each run, as before; it is now noted in an entry of one number, which goes with the job (`SinkWon`).

`SinkUsers` is deleted, with its comparison of pinned texts and its format. Nothing reads the entries that 721f7938 left, and the deletion of any job of their line removes them.

**A sink that stores no writer** compiles and runs as before. Only `submit --from` refuses it, since only an export makes rivals. It also refuses a sink that can store a writer, but whose progress has none: the exported job's jar would then not notice its
successor. `accept=unchecked_export` at the end of the address goes on regardless, and Takt removes it before the provider sees the address. The [bound of each shard](N191-own-sink-after-a-restore.md) then still catches all rivals but those that keep level.

| option | why not |
| --- | --- |
| A third field in `ShardProgress` | A sink that stores the record's fields one by one would drop it in silence, and a new sink would not show whether it keeps it. Sinks that serialize the record would change their format. |
| Keep `SinkUsers` for sinks without a writer | Two mechanisms, and the bug stays for those sinks by default. |
| Without a writer, fail whenever a run's first commit has an unknown outcome | It needs no refusal, and holds on any number of clusters. But a killed worker could then fail a job that has no rival, for good. |
| Have old sinks store the id as a progress far in the future, or under a second `jobId` | It needs nothing of the sink, but breaks those that show their progress to readers, or keep one job's only. |
| A new id for each claim | It would also tell apart two copies of one cluster that both run. But the metastore would have to keep every id that may yet commit. |

**Left.** Two running copies of one cluster have the same job, and so one writer; only the bound tells them apart. A `LogSink` needs `claimFrom`, as before.

**Cost.** One more column in a sink's progress. A sink of one shard saves a read and a write of the metastore at each claim. That was not timed.

**Tests.** In `SinkAcrossRevisionsTest`, `soItIsIfTheOtherIsOnAnotherClusterAndKeepsLevel` replaces the test of `SinkUsersTest` that was expected to fail, and
`aSinkThatHasStoredNoWriterTakesAJobFromAnExportOnlyIfThatIsAccepted` is new. The two tests of rivals there are as they were, with a sink that stores its writer. `ConnectorsTest` has the example on PostgreSQL.
`RivalsTest` runs the races of `SinkUsersTest` on the new rule (`ShardClaim`), with jobs that share nothing but the sink.
