# Lost rows of ef2796fd passed for expired

**Found by** reading; it is what [N35](N35-old-tip-hides-a-loss.md) left. **State:** fixed.

**How it showed.** A partition lost all of the job's rows, and another producer's record batch ended at the stored offset. The job went on in silence.

**Cause.** A tip of ef2796fd does not say where the last row lay, so such a log equals one in which the rows expired. The doubt was settled for expiry.

**Fix.** The right answer cannot be had, and writing the rows again could repeat them. So the sink waits, and names `accept_gaps`. If all offsets up to the tip have expired, there is no doubt.

**Cost.** A shared partition in which such rows really have expired needs one `reconnect`. At first [any value counted](R4-T44-options-accept-too-much.md).

**Test.** `SinkTipsTest.aTipOfAnEarlierReleaseShowsALossThoughRecordsHaveExpired`.
