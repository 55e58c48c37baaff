# A long gap in the input stalled the members of pairs

**Found by** [a review](../measurements/R6-review-of-the-last-changes.md#the-stall), which has the figures.

**Cause.** A member's share of late batches visited each batch of a skipped run, on the worker's loop.

**Fix.** It visits only those that can show in the average. Without that, `SchedulingTest.soAreFiftyYearsOfThemInPairs` runs for many minutes.
