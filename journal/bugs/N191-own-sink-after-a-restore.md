# N191: After a restore, a `Sink` of the user's lost and repeated rows

**How it showed.** A tester of the operator's tools restored a cold backup while the sink's database kept its data and came up some seconds after the cluster. With two
shards, 215 rows never reached the sink and 5 came twice. `takt stop` succeeded.

**Cause.** A claim held the sink's progress against what the job had committed by then. A restored job catches up at full speed, so it soon passed that progress and took
the forgotten batches for its own. Those may differ, in their rows or in how the rows are spread over shards.

**Fix.** Before a shard commits, the metastore stores how far the job can have filled it (`ShardBound`). A claim that finds the shard beyond that fails the job, and so
does each resume. A shard without a bound has the sink's floor: what was committed before the first attempt that tried to reach the sink under this release. A bound with
slack would need fewer writes, but would miss a restore that undoes only a few batches.

A second tester found two faults in that fix. A sink whose `open` blocked kept the floor from being stored, so it is stored first. And a bound that was made just after a cancel could make the job's deletion fail,
which cost the leader its term. Bounds are now made only while the job is active.

**Cost.** One metastore write before each commit of a shard, or one for all committed batches while the shard is behind. Kafka's sink has no shards, and pays only for the floor. It
was not timed. The bound is a new stored format.

**Test.** `SinkAcrossRevisionsTest.soItDoesIfItHasPassedTheForgottenBatchesBeforeItReachesTheSink`. Without the fix the job stops as if all were well.
The two cases after it show the faults of the first fix.
