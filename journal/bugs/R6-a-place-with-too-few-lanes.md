# With pairs, a promotion could give a place fewer lanes than its state was on

**How it showed.** In 2 of the first 48 storms that promoted the shadow of a paired job, the leader's `Balancer` met a `NullPointerException`.

**Cause.** A recovery counts only as many of a member's lanes as its last place had. A worker with two lanes had been the partner of one with one, and had used both for the shadow. It took the shadow's state over, and its new place was recorded with one lane.
A worker with one lane could have been chosen to join it.

**Fix.** `PairedPlacement` gives a place at least the lanes that its key groups are on.

**Test.** `PromotionFaultsTest.aPlaceHasTheLanesThatTheShadowsStateIsOn`.
