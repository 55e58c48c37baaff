# With pairs, state that the old code made after an upgrade's hold could be kept

**How it showed.** [The review](../decisions/pairs-review.md) found it by reading. In its test, the batch after a recovery is committed with wrong rows.

**Cause.** A member that misses the hold may run on with the old code. Its basis names the revision of a batch, but looks that up when it is asked, and so names the new one as soon as the worker has heard of the upgrade.
For that reason such a member drops its state at that moment. That ran in the attempt's scope, which is closed once the member has halted, as after a failed read. Its bases then agreed with the committed ones, and it offered its state to the next attempt.

**Fix.** `Attempt.liftHold` marks the member as astray, whether or not it has halted.

**Test.** `LiveUpgradeTest.norIsStateKeptThatTheOldCodeMadeAfterTheHold`.
