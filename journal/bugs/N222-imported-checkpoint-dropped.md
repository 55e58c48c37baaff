# N222: a job from an export dropped its imported checkpoint

**How it showed.** A tester of the core restarted four of six workers, one at a time and with their disks, around a `submit --from`. `replay` could then not reach the job's first batches. After three lost disks
their output could not be made again, though input and lineage were whole.

**Cause.** Such a job starts with the import as both its checkpoints. After a doubt, a full layer stays on the same side. With two of those, the first became that side's anchor while the import was still the older checkpoint.
When the side changed, the import was refused as an anchor, since its side had one. The rule took a side's layers to be replaced oldest first. An earlier release's job with both checkpoints on one side was open to the same.

**Fix.** Only an anchor that is no later than a layer can stand in for it.

**Cost.** Such a job keeps one more full layer, until retention has passed the later anchor.

**Test.** `AnchorsTest.anImportedCheckpointStaysHoweverManyFullLayersFollowOnItsSide`. Without the fix it loses the import after two or three layers on its side. In the tester's case all three jobs now replay from their
first batch, and all 24,000 rows were read after the loss (one run).
