# N765: a deposed twin's committer failed the job

**How it showed.** In the fifteenth [storm of repairs](../measurements/testing-repairs.md), the first twin's committer was cut off for a second while it stored a page of the log. Once it was back, it failed the job with
`IllegalArgumentException: 64 > 0`. Nothing was lost, and no row was wrong. It has not been seen on real processes.

**Cause.** The other twin had become the first, and had sealed the same tail. The old committer read that head before it heard of the fence, and applied its own edit to it. The fence would have refused the write, but the edit threw first.

**Fix.** Only the first twin edits the head. One that reads a head whose upkeep has changed now reads the job's record before it takes that head. That costs one more read after an edit whose outcome was unknown, and none in a usual commit.

**Test.** `TwinRepairTest.aDeposedCommitterLeavesItsSuccessorsLogAlone`. Six timings of a cut from the metastore all missed the race, so the simulator can now delay the news of one watch.
