# A deleted job's hold stayed for ever

**How it showed.** By reading: with the brokers out of reach at `takt delete`, or a change of leader just then, the topic was never trimmed again.

**Cause.** The leader that saw the job vanish tried once.

**Fix.** It tries until the brokers answer. Each new leader also removes, from the brokers that Takt runs and its jobs read, the groups and offsets of every job that has a tombstone. A job that it merely does not know may be another cluster's.

Groups were then told apart by their names alone, so a job named like `hold-orders-2` left its group `takt-hold-orders-2`, which held its input for good. A group now counts as a job's progress
first, if that job's own group is there too.

**Cost.** One list of the groups in each term.

**Test.** `HoldsAndGroupsTest.whatADeletedJobHasLeftIsRemovedByItsIdAlone` has the removal, and the case after it that name. No test has the leader's retry.
