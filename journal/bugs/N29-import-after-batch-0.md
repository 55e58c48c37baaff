# A job from an export of batch 0 did not get its mirror back

**How it showed.** By reading. A job that starts from an export has its state on both sides. If it does not run and the mirror is lost, `SideMirrors` stores that again, but not if the export was taken after batch 0.

**Cause.** Lineage from batch 0 was taken to mean that the job can be replayed from an empty start.

**Fix.** An imported checkpoint rules that out. It costs nothing.

**Test.** `AnchorsTest.aJobFromAnExportOfItsFirstBatchIsOnOneSide`, which checks the rule alone, since the simulator has no imports.
