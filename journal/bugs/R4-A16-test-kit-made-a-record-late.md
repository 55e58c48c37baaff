# The test kit made a sound record late

**Found by** the independent test of a user's tasks, at c9991584.

**How it showed.** A second source got its first record some seconds after the first. The cluster counted 13 chargebacks, and the kit 12.

**Cause.** The kit had a rule of its own: the watermark did not wait for a partition that had had no record.

**Fix.** That rule, `Remainder.UNUSED`, is gone. The kit cannot know of a partition that a test has yet to name, so `sendTo` without records names one. A partition that is named later is like one that is added to a topic.

**Cost.** A test that never feeds one of its sources must advance by the idle time, as a cluster would, before a window closes.

**Test.** `JobDriverTest.aPartitionHoldsTheWatermarkBackBeforeItsFirstRecord`.
