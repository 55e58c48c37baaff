# A member that stutters keeps its place

**How it showed.** [A check of changed tests](../measurements/R5-review-of-the-speed-ups.md) found it. With twins, a worker that froze for 400 ms in every 500 was left out, and a later failure made no batch late.
With pairs it stays, though a spare is free, and the job is called protected. When its partner then freezes, batches are late for 1.5 s. No answer is wrong.

**Cause.** A member says itself whether it is in step. One that stutters reports only while it is awake, and then it is. So it is never late for 10 s without a break.

**State.** Open. Its partner sees how late its digests come, and could report that. Such a rule must leave members alone that stall once in a while, and needs a run on many machines.

**Tests.** `PairGuardsTest.aSpareReplacesAMemberThatStuttersAndThenHidesThatLoss` is expected to fail. `theLossOfAStutterersPartnerIsMadeUpForInTime` holds the job to its 10 s.
