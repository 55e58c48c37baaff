# N11: a member that had promised a later epoch stayed out

**How it showed.** A review of [N15's fix](N6-batch-fell.md) found it. No run has shown it, and it needs five members.

**Cause.** A would-be leader and one follower can promise two epochs in a row that a third member asked for and never heard of. The three others then elect a leader
in an earlier epoch, which ZooKeeper lets neither of the two follow. The leader called an election only for such a member that had just started, so these stayed out until their restart.

**Fix.** The leader makes way for any member that seeks a leader and has promised a later epoch.

**Cost.** One election, in that case alone.

**Test.** `FloorTest.aLeaderMakesWayForAnyMemberThatSeeksOneAndHasPromisedALaterEpoch` checks the rule. `OldDiskTest` runs the election that follows on real members.
