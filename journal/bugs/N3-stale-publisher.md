# A former publisher kept a job from stopping

**How it showed.** In seed 2013070, a sink's logs had lost their ends, and a publishing worker stayed deaf. Every row was published, but the stop waited for the sink for ever.

**Cause.** The deaf worker did not learn that it had been replaced, and went on telling the first publisher its logs' ends from before the last loss. Those
overwrote its successor's, so the first publisher never saw all logs whole at once.

**Fix.** An end does not replace one that was read after more losses. That costs nothing.

**Test.** The seed, in `SeedsTest`. It shows the bug only while the storm's draws stay as they are.

**Why equal counts need no rule.** A successor that finds a log short of the stored mark counts a new loss, so a former publisher's short end always has a lower count. Of about 100 runs with a publisher
that went deaf around a refill, none held up a stop.
