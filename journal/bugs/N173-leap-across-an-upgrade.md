# N173: empty batches were skipped across a live upgrade

**How it showed.** A tester of the engine found it. A windowed job with twins and no input was upgraded to a shorter watermark lag, and failed as not deterministic.

**Cause.** The old code said when it would next have work, and a run of empty batches was skipped up to there, past the revision's last batch. The new code had work sooner. One twin skipped
the batch in which the other closed windows. Without twins, those windows closed in a batch that depended on timing.

**Fix.** A skipped run ends with its revision, or with the batch after which the worker has promised to hold for an upgrade. So each revision's first batch is run. A committer that has already
decided on a run beyond that batch refuses the hold, and the upgrade then stops the job for a checkpoint.

**Cost.** One more empty batch is run for each live upgrade.

**Test.** `LiveUpgradeTest.noRunOfEmptyBatchesIsSkippedAcrossAnUpgrade`.
