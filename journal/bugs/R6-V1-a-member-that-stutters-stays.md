# A member that stutters keeps its place

**How it showed.** [A check of changed tests](../measurements/R5-review-of-the-speed-ups.md) found it. With twins, a worker that froze for 400 ms in every 500 was left out, and a later failure made no batch late.
With pairs it stays, though a spare is free, and the job is called protected. When its partner then freezes, batches are late for 1.5 s. No answer is wrong.

**Cause.** A member says itself whether it is in step. One that stutters reports only while it is awake, and then it is. So it is never late for 10 s without a break.

**Fix.** Its heartbeat also says how many of the last three seconds' batches it finished over 250 ms after their close. One whose share is 15 points above its partner's counts as late, and after 10 s of that a spare replaces it.
Without one the job is not called protected. A stutter of 400 ms in 500 gives about 30 points, and one of 350 ms in 2 s about 6. We first thought that the partner would have to report it, but a member that wakes can see by the clock how late it is.

**Tests.** In `PairGuardsTest`: `aSpareReplacesAMemberThatStuttersAndThenHidesThatLoss`, `aJobIsNotProtectedWhileAMemberStuttersAndNoSpareIsLeft` and `aMemberThatStallsOnceInAWhileStays`.
