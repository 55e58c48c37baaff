# A19: groups that a login could not read counted as absent

**Found by** the independent test of logins.

**How it showed.** The topic of cuts was deleted, and the ACL on the groups `takt-*` was away during one submit. The backfill was not refused, and 19 of its 20 rows differed. So did those of a job that was submitted once the ACL was back.

**Cause.** Brokers leave such groups out of their lists. `CutRescue` found no trace, and began the new topic with an entry that said that nothing was lost.

**Fix.** `LostCuts` asks for the topic's trace by name, which brokers do refuse. A submit is then refused, and names the ACL. A running job goes on while its cuts are whole, and waits if it would have to begin them again.

**Cost.** A login without the manual's ACL on groups can no longer submit a job that keeps its cuts on the input's brokers.

**Test.** `UnknownCutsTest.aLoginThatMayNotReadTheTracesBeginsNoCuts`.

With `cuts=HOST:PORT` the manual asks only for Read on the input, so such a login leaves no group. Its trace is [a topic beside the cuts](R4-E1-traces-expire.md). A later job that is not told of those brokers cannot find it.
