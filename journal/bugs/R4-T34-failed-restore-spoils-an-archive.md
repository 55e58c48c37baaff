# A failed restore spoilt a stopped job's archive

**Found by** the independent test of the fixes to heirs. **State:** open; fixed in part by 094e1ff2.

**How it showed.** A stopped job with `cuts=none` was restored with a mistyped password, and held before its first record. After `cancel` and `delete`, the right command was refused for good. Seen in 3 of 3 runs, and not on c9991584.

**Cause.** The fix of [T29](R4-T29-wrong-heir-of-a-stopped-job.md) made that restore an heir, whose first description replaced the settled one.

**Fix.** The description stays settled until the heir commits.

**Test.** `SameJobTest`, with a restore that is held at once. The finder's script holds.

**Left.** On a quiet topic the heir first commits empty batches, and the refusal comes as before. The test of 094e1ff2 had never run, and could not pass. Once mended, it met that case. It is now a test of its own, which is expected to fail.
