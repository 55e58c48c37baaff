# N197: An upgrade that was tried again made healthy workers drop their state

**How it showed.** A tester of the core had an upgrade refused with "try again", and tried again within a minute with other options. The job lost healthy workers and
rebuilt its state.

**Cause.** Workers keep a refused upgrade's code for 60 s, and the next upgrade has the same revision. Both the wait for the workers and their hold went by that revision,
so the switch found the wrong code.

**Fix.** Each order to preload has a number, which the heartbeat and the hold repeat.

**Cost.** Three messages have changed.

**Test.** `LiveUpgradeTest.aSecondTryWithOtherOptionsEndsNoAttempt`.
