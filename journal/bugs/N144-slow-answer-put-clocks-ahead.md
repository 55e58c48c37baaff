# N144: a paused leader's answer put the workers' clocks ahead

**How it showed.** The simulator found it, in one of 10,000 seeds (9304742): "batch 98 was committed before it closed". A new leader froze for
411 ms before it had told any worker the time. Its answers then put their clocks 203 ms ahead, and two later ones 53 ms, until a quick one came.
The batch's rows were right. The wrong clocks at the restarts only delayed the first answers; the leader's own time was right.

**Cause.** A node took an answer as read in the middle of its round trip. It kept its clock if that was within half a round trip of this estimate,
and else jumped to it. A paused leader reads its clock at the very end, so a clock that was 1 ms behind jumped ahead by half of the pause.
Within an epoch an earlier, quicker answer wins, but each epoch begins with none.

**Fix.** An answer gives a least and a most offset, and `ClusterClock` moves only to the nearer of them. A clock that is more than 10 ms past the
most goes to the least, since a late batch is harmless and an early one is not. So no answer puts a clock further ahead of the leader's than it was.

**Cost.** A corrected clock is behind by the answer's way back, and not centred. If a node's clock was ahead and the node itself pauses before an epoch's
first answer, it is behind by the whole pause until the next answer, and not by half. No format or message changed. Nothing was timed.

**A clock that was ahead already.** One that was ahead by less than a slow answer's round trip stayed so until a quicker one: a machine's own time before its first answer, or the
old time after a leader had set another. A test showed it with 30 and 100 ms. Each setting of the time now begins a *timeline*, which answers name and later leaders inherit. A clock that no
answer of this timeline has set is no guide, and goes to the least unless it is within 10 ms of that.

Going to the least at every answer would need no timeline. But one slow answer after a takeover would then set a right clock back, and if that node led next, the whole cluster's with it.

This adds 8 bytes to `TimeIs`. A new process whose first answer is slow on its way back is behind by that much until a quicker one, even if its machine's time was right.

**Tests.** `SlowTimeAnswerTest`, and the seed in `SeedsTest`.
