# One group that never settled stopped all trimming

**Found by** the author of [the fix that brought it in](N181-groups-without-an-assignment.md), who listed it as a cost.

**How it showed.** A classic consumer group that stayed in a rebalance put off the trim of every topic on which it had no offset. The brokers would then fill, and refuse input.

**Cause.** Kafka shows a classic member's subscription only while its group is stable, though the coordinator has it from the member's first request on.

**Fix.** Takt's brokers show it in every state (`GroupMembers`). A trim is put off only if a member's subscription is still not shown, as by a broker of c9991584.

| option | why not |
| --- | --- |
| Ignore a group after some time | One that does want the topic would lose records. |
| Remember its last stable subscription | A group may never have been stable, and a new member may want other topics. |

**Cost.** One more patch of Kafka. The description of a group that rebalances is as large as a stable one's.

**Test.** `GroupSubscriptionsTest.anotherTopicsGroupThatNeverSettlesHoldsNothing`. The test of a trim that is made up later had used such a group, and now uses a member with an empty subscription.
