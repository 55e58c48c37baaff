# U6: holes in the fence on Kafka

**Found by** reading the fence's design. `StaleReplicaTest` shows each of the three in the simulator.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A stale replica gave an heir. | A change was confirmed without its deed, which a leader that could not reach the brokers never filed. | [The change waits for its deed.](R4-N971-a-change-counts-with-its-deed.md) | `oneThatLacksAChangeIsRefusedThoughTheLeaderCouldFileNoDeed` |
| An old job took a change beside a stopped heir. | Only a running job repeated its deed, so it expired with the cuts. | An heir repeats it at rest too. That costs a record a minute. | `norWhenTheFirstDeedsOfAnHeirAtRestHaveExpired` |
| The same, for up to a minute after the topic of cuts is deleted. | The deed goes with the topic. | **Open.** | `norJustAfterTheTopicOfCutsWasDeleted`, marked |

For the third, the two clusters share nothing but that topic. An old job could tell that its own deeds are gone, but not whether an heir's was among them. Waiting a minute helps only while the heir's cluster is up.
