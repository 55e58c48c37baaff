# A sink's settings were checked only at the submit

**Found by** reading; it is what [D8](R4-D8-settings-become-unsafe.md) left. **State:** fixed.

**How it showed.** A sink's topic got unclean elections after the submit, and the job went on and said nothing. Rows that are lost so cannot come again once they are past the retention.

**Fix.** The pinned sink has the accepted risks. The publisher of the list of batches repeats the check every 2 s (`SinkRisks`), and writes nothing while it fails. The other publishers stop within 512 batches. What they write meanwhile is not counted as published, so the store keeps it.
A check in each publisher would stop them sooner, for a client and a description of every topic on each worker.

A sink of c9991584 has no such list. The leader stores the risks that it first finds, once all nodes are upgraded. Compaction is left to the reading for gaps, since the manual lets `accept_gaps` cover it.

**Cost.** A new job's pinned sink has version 5. One more client for each sink. A topic that is made anew with unsafe defaults now holds the sink up until that is mended or accepted.

**Tests.** `SinkReviewTest.aSinkWaitsWhileATopicIsUnsafeUnlessThatIsAccepted` and `anEarlierReleasesSinkKeepsTheRisksThatItHas`.
