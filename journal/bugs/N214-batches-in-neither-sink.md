# N214: the way on after a restore left batches in neither sink, and did not say so

**How it showed.** A review of the code found it. A job whose sink is ahead of a restore fails, and its message said to export it and submit it with a new sink. That begins after the export, and the job may have committed batches that it never published.
An operator who then deleted the failed job lost those rows. Two of the messages named `takt read`, and the others did not.

**Fix.** All such messages have one remedy (`LogException.USE_NEW_SINK`), which names the batches in between and where to take them. The failed job keeps them, since retention waits for the sink.

No job can write them for the operator. The old sink has other rows for the same batches, which consumers have seen, so only the operator can say which count. A job from an export has none of the earlier output.

**Cost.** None.

**Test.** `SinkAcrossRevisionsTest.soItDoesIfItHasPassedTheForgottenBatchesBeforeItReachesTheSink` checks the message, and reads those rows from the failed job.
