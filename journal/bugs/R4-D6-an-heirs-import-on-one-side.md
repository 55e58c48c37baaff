# D6: three lost disks took an heir's first output

**Found by** the independent test of archives.

**How it showed.** A job from an archive ran on four workers, and three disks were lost. `takt read` then waited for good at the job's first batch. The same job without `--archive` lost nothing.

**Cause.** `JobHistory.storeCheckpoint` stored the imported state on one side only if the job had an archive to take it from. But the import stays the anchor of all output up to the job's first full checkpoint,
for a whole retention, and the archive drops it after seconds.

**Fix.** Every import goes on both sides. For jobs that c9991584 has imported, `SideMirrors` now wants an imported layer on both sides whether or not another layer is lost.
Each worker checks its jobs when it starts, so the upgrade itself mends them. Keeping the import in the archive was the other option. It would have needed a second list of packs, and helped no heir that exists.

**Cost.** An heir's import writes its state twice, and keeps both copies until retention has passed them, as a job from an export always did.

**Tests.** `SameJobTest.anHeirsStateIsOnBothSides`, and `ImportedStateTest` for earlier heirs.
