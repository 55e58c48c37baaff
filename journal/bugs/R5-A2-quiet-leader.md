# A job waited for a quiet partition's leader, and named no remedy (R4-A2)

**How it showed.** With `LogAppendTime` on a user's brokers, a leader served the other brokers and not Takt. The job stood still, and named the broker only.

**Cause.** Only the leader can say where its log ends. Takt moves the lead on its own brokers, and does not on a user's input.

**Fix.** The job still waits. Its status now says why no other broker will do, and names both remedies: a route to the broker, or a move of the lead.
Cutting at a follower's end was not built, since a follower may lag and the leader's records would be late.

**Test.** `EndProofTest.aQuietLeaderThatIsOutOfReachIsNamedWithTheRemedy`.
