# N181: input was trimmed under groups that had subscribed, but showed no assignment

**How it showed.** A review of the fix of [N127](N127-group-without-a-commit.md) suspected it, and tests on a real broker showed it. The manual says that a group with members and
no commit needs the whole topic. A job deleted 8 of 10 records under each of these:

| the group | why it was missed |
| --- | --- |
| a Streams group, for as long as it has no commit | It was not described at all. |
| a classic group during a rebalance, its first or any later one | The brokers then show no assignments. |
| a classic group between the two rounds of a cooperative rebalance | The partition that moves is nobody's. |
| a group of the newer consumer protocol, before its first assignment | Its members have none yet. |
| a share group, until the brokers have set up its offsets | It was known only by those. |

**Cause.** A group without offsets was known to be on a topic only by its members' assignments, which is all that Kafka's admin client shows.

**Fix.** `Subscriptions` asks each group's coordinator what its members have subscribed to, with the request for that kind of group. A pattern is matched with RE2/J, as the brokers do.
Members are now asked for before offsets. In the other order, one that committed and left between the two questions showed in neither.

A classic group does not show its subscriptions either while it rebalances. If it has no offset on the topic, the trim is put off, as it is when a coordinator does not answer. A trim was due only once
in `keep_hours`, so any group's rebalance could then have kept input for another week. A hold's delay now starts anew only after the trim, and one that was put off or failed is tried again at the next release.

**Cost.** Each trim opens a connection to each coordinator of a group with members, and sends one request for each such group. A classic group that never settled stopped the trimming of
every topic on which it had no offset, until [a later fix](R4-N181-unsettled-group-stopped-trimming.md). The module `kafka` depends on RE2/J, which the archive already had for the brokers.

**Test.** `GroupSubscriptionsTest`. Five of its eight cases failed without the fix. The other three show that a group holds no more than it should, and one of those replaces
`HoldsAndGroupsTest.aGroupOfAnotherProtocolHoldsNothing`, with a real group in place of a faked answer.
