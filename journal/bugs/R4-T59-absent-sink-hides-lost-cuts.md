# T59: an absent sink hid the loss of cuts

**Found by** the independent test of the source's fixes. c9991584 has it too.

**How it showed.** A job committed late records while its sink was away, and its topic of cuts was deleted. A backfill was accepted, and 20 of 20 decisions differed.

**Cause.** The groups and [the topic of traces](R4-E1-traces-expire.md) got only the positions whose output was in every sink. So the new topic of cuts began by saying that nothing was lost.

**Fix.** Once a sink is a round of reports behind, the source also hears the committed positions, through the new `Source.reached`. The Kafka source raises its `ReachLog` to them. The groups still show what is published, since the lag and the producers' quotas go by them.

**Cost.** One more thread for each job, which reads the log's head twice a second. While a sink is behind, it also reads a manifest and writes a small record.

**Left.** The trace is up to a second behind the commits. A job with `cuts=none`, or whose login may not write the trace, has only its groups.

**Tests.** `AbsentSinkTraceTest` shows that the trace is written, and `UnknownCutsTest.aJobThatMayOnlyReadItsInputLeavesATrace` that it alone bars a backfill.
