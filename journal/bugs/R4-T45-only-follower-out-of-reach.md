# T45: one follower that Takt cannot reach stopped a job

**Found by** the independent test of the Kafka source's fixes. c9991584 has it too.

**How it showed.** A partition on unchanged Kafka had two replicas. Takt's nodes could not reach the follower, which stayed in sync. Nothing was scored in 35 s.

**Cause.** A quiet partition's batch closes only if a follower confirms who leads, with either kind of timestamps. One that is out of reach is passed over only if another confirms.

**Fix.** If all followers are out of reach, `Bystanders` asks the brokers without a copy. They read the same log of metadata as a third replica does, so their word counts the same. It has no tick, so the batch gets the full grace.

| instead | why not |
| --- | --- |
| Believe the leader alone | A split of the network puts Takt with the old leader, and the follower with the controller. That one fault would move every record of the new leader. |
| Ask the controller through the leader | A leader that has just woken reaches the controller before it has applied its own replacement. It also needs KRaft and an ACL on the cluster. |

So a job that reaches just one broker of several still waits, and its status says for what. That broker answers the same whether it leads or has been cut off.

**Cost.** Only in that state, a description of the topic from each such broker for each quiet batch.

**Tests.** `EndProofTest.anOnlyFollowerThatIsOutOfReachDoesNotStopTheJob` and `unlessABrokerWithoutACopyKnowsOfItsElection`.
