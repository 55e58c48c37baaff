# N180: two damaged brokers restarted at once, and left no quorum

**How it showed.** `DurabilityTest.nothingAcknowledgedIsLostWhenOldSegmentsAreDamaged` failed once, in a run of the brokers' slow tests at a load of up to 195. A segment was not mended
within 10 s. Two brokers had begun to stop Kafka 1.05 s apart, and neither had finished 6 s later.

**Cause.** A patrol asked whether all brokers serve, then read the damaged records from the others, and then restarted Kafka without asking again. That reading took over 3 s there.
Brokers that wait to be mended all begin it within a second of the last one's start, so the race was likely. With two of three voters gone, no write is acknowledged.

**No acknowledged record was at risk.** Such a restart deletes nothing by itself. It is a stop and then the same catch-up as after a crash, so two at once are no worse than a crash of two, which
`BestCopyTest` and `DurabilityTest` cover. Without a quorum, the catch-up waits for every replica, and replaces a log only by one that it has built and checked. Until then a fetch that meets the damage is refused.
In the failed run the third broker had every segment whole, and no broker named a loss.

**Fix.** `RepairTurn`. After the reading, a broker says on its third port that it is leaving, and then asks the others again. It goes only if all serve and none is leaving. Of two that
hear of each other, the higher index gives way. A broker that dies with the turn holds nobody up beyond its own start, since nothing is stored. One that stops for a full disk takes no turn, since it cannot wait.

That alone did not make the test pass under load, which also took [mending in place](N182-a-restart-for-a-flipped-bit.md).

**Cost.** One more byte in the answer to request 6, which no release has sent. Two repairs always take the time of two: 5.7 to 7.9 s from the first stop to the second start, in three runs on three cores.
A broker of ef2796fd takes no turns.

**Test.** `RepairTurnTest.twoDamagedBrokersRestartOneAfterTheOther`. Without the fix, both patrols asked for a restart.
