# K4: an application's group with Takt's prefix got a job's offsets

**Found by** reading [the first fix](K4-application-group-moved.md).

**How it showed.** An application had joined `takt-X` and committed nothing. While it ran, the job's reports failed. Once it had left, the group got the job's offsets, and the application would have skipped its input.

**Cause.** Only a stranger's offset marked a group as taken.

**Fix.** Before its first write, a job also asks for the group's protocol. Takt's own groups have none, and one that has had a member keeps it until the brokers drop the group. That costs one request for each report while the group is empty.

**No fix is possible** for an application that first joins after the job has written, or whose empty group the brokers have dropped. Until then the brokers are in the same state as without any application, where the manual promises the lag in `takt-NAME`.
Lag tools and consumers read an offset by the same request. A false leader epoch on the offset was weighed: it would stall some clients in place of the skip, and also one that is meant to take over from the job.

**Tests.** `HoldsAndGroupsTest.norIsOneThatAnApplicationHasJoinedWithoutACommit`. `anApplicationsGroupWithTaktsPrefixAndNoOffsetStaysEmpty` stays marked, for the rest.
