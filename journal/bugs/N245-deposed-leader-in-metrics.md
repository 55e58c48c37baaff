# N245: a deposed leader called itself the leader in its metrics

**How it showed.** The tester of the promises froze the leader until its successor led. A scrape that waited for it got `takt_leader 1`, in 2 of 6 tries.

**Cause.** `/metrics` and the overview asked only whether the metastore answers, and not which epoch it names.

**Fix.** A coordinator of an earlier epoch answers as a standby does.

**Cost.** None.

**Test.** `GuardsTest.norDoesItCallItselfTheLeaderInItsMetrics`, in the server.
