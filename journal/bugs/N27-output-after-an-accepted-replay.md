# Output after an accepted replay could not be made again

**How it showed.** A job went on with `resume --accept-replay`. Half a minute later its output lost all copies, and the batches after the resume were refused as not deterministic, though
their code and input were sound. That would have lasted for up to a whole retention.

**Cause.** The checkpoint that ended the replay was replaced like any other. Every state that was kept lay before the replay, and so led to other rows.

**Fix.** That checkpoint is a full one, and becomes an anchor at once. So does the next, which lies on the other side. Retention passes them like other anchors.
The batches between the two depend on the first alone, and three lost disks could still take them. So each of its chunks is stored with its mirror.

**Cost.** Three more full layers on disk for each accepted replay, for up to twice the retention. The job waits for the first to be written twice.

**Test.** `OneSideTest.outputAfterAnAcceptedReplayIsMadeAgainFromEitherSide`.
