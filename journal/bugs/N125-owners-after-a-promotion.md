# N125: output that a twin committed just after its promotion could not be made again

**How it showed.** A tester of the core let the second twin lead, and killed a worker of the first just after a checkpoint counted. Once the next
batch had lost its copies, its reader waited for ever. The message blamed an earlier release.

**Cause.** A remake needs the note of owners in the first batch after its checkpoint. A second twin wrote one after every 16th batch, and a first twin
after its own checkpoints. The promoted twin was neither, and owed no note, as it had also committed the batch before.

**Fix.** An attempt also writes the note after the checkpoint that the head names. A promoted twin reads the head after the record, so it knows the
last one that its twin took.

For logs that are stored already, a remake whose first batch has no note reads the lineage backwards to the last one. That note still holds, since an
attempt always writes one after another's commit. Starting from an earlier checkpoint would also have found it, but needs that checkpoint's input,
which may be gone.

**What is left.** If ef2796fd left the gap after the oldest checkpoint that is kept, and the page with the last note has expired, nothing records the
owners. A batch's only lost block is then still made again, as for 0dc1a56.

**Cost.** One comparison a batch. A remake of 0dc1a56's output, which has no notes, first reads up to about 8,000 more manifests of batches that were run.

**Tests.** `TwinsTest.aTwinThatIsPromotedJustAfterACheckpointNamesTheOwners` and `FirstReleaseOutputTest.ownersAreFoundBeforeTheCheckpoint`. The
simulator now checks the note after every checkpoint of every run.
