# N753: an unpaced batch closed before the one before it

**How it showed.** Once, `StatusPageTest` drew a bar of negative width, for a job of two batches.

**Cause.** Such a batch's time is when the last of its workers began it. Batches of few records have different workers. The one that got batch 0's only record through the shuffle began after the reader had begun batch 1,
whose only record was a reject. The simulator shows it with sparse input; the page's failure itself was not seen again.

**Fix.** A batch closes no earlier than the one before. The page's axis ends at the greatest time, since stored batches keep theirs.

**Test.** `ClosingTimesTest`.
