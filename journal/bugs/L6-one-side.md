# Three lost disks destroyed a job's state

**How it showed.** A job older than its retention lost three disks, and stood with "lost and cannot be made again", though its input was whole.
It took a stop of six minutes, `--checkpoint 2m`, a short `--retain`, or a stopped job whose retention ran out after the loss.

**Cause.** The older checkpoint was on the other side only by the luck of timers. Once it was 5 minutes old or past the retention, it was replaced by
one that shared the last one's full layer. Expiry of a stopped or paused job dropped it altogether, without a look at the one that stayed.

**Fix.** `Head.counting` lets a checkpoint replace only the one on its own side. The timer now orders a full layer, and drops nothing. Expiry no longer
touches the older checkpoint, since output has a mark of its own (see [L16](L16-what-is-survived.md)). A head with both on one side, from an export or an
earlier release, gets a full layer on the other at once. After several workers were lost, both sides are written again, since either may have been hit.

**Rejected.** Verifying the last checkpoint and then dropping a stopped job's older one: the disks can fail the day after.

**Cost.** A stopped job keeps two checkpoints. A job's second checkpoint is always full, and a restart of many workers costs two full ones instead of one.
A `--retain` under 5 minutes no longer releases input sooner. None of that was timed. The log's head is at version 3.

**Tests.** `OneSideTest`. `Fallbacks` checks the invariant at every write of every simulated run, and the storm's last step now also wipes the disks of
jobs with a short retention.

**A second look** found two jobs that still had one side only.

- ef2796fd dropped a stopped job's older checkpoint at expiry, and only a resume wrote another. `SideMirrors` now copies such a checkpoint to the other side, 30 s
  after the upgraded workers start. `OneSideTest.aStoppedJobOfAnEarlierReleaseGetsItsOtherSide` shows it.
- An import stored its state on the first side. Nothing else can make the job's first batches again, so the client now stores both sides. That doubles an
  import's traffic, and takes one more full layer until an anchor replaces it; it was not timed. `ExportTest` shows it.
