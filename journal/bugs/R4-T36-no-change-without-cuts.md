# A stopped job takes no change after its topic of cuts was deleted

**Found by** the independent test of the fixes to heirs. 

**How it showed.** Each `set` of a stopped or cancelled job with an archive was refused, until it was resumed. Seen in 3 of 3 runs.

**Cause.** Since the fix of [N971](R4-N971-a-change-counts-with-its-deed.md), a change counts only with its deed, and only a running job makes the topic of cuts again. That fix stays, since two answers are worse than a refusal.

**Fix.** `DeedLog` makes and begins the topic as a running job would, before it files a deed. So an heir at rest also gets its deed back there, within a minute.

If the input has several jobs, the new topic stays empty, and the refusal says to resume the job. Their last seals can come only from running readers. Beginning without those would mark the whole input as lost, and fail each job at its `resume`.

**Test.** `DeedLogTest.aJobAtRestFilesItsDeedThoughTheCutsWereDeletedAndThenGoesOn`. `soDoesOneThatSharesItsInput` is marked.
