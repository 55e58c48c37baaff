# C9: a call of a user's `LogSink` that never returned

**Found by** the review of [the first fix](C9-log-sink-from-a-jar.md).

**How it showed.** The sink stood still for good, and the status did not say why.

**Cause.** Nothing watched a publisher's threads, or the futures that the logs owed.

**Fix.** `CallWatch` looks at both twice a second. After 2 s the status names the line of the jar. After 10 s the publisher interrupts its threads, leaves them behind, and starts
from the stored progress with new threads and new logs. That is safe, since a log takes only its next index. The patience doubles until the sink moves, and is then twice its slowest call, if that is more than 10 s.
The Kafka sink keeps its own limits. A time limit around each call would have cost a change of threads for each row.

**Cost,** not timed. A map entry for each request. A call that ignores the interrupt keeps its thread. Takt's own sorting counts as a call, so a very slow one is repeated until the patience has grown.
Logs from an `open` that returns after it was given up are not closed.

**Test.** `OwnSinkTest.aCallOfASinkOfLogsThatNeverReturnsIsNamedAndMadeAgain`. A future that never completes has no test.

## A call of over 10 s stopped the sink for good

**Found by** the independent test of that fix. **State:** fixed.

**How it showed.** Appends of 12 s were given up at 10 s, again and again. A worker that was cut off from a sink with a time limit of 15 s never heard that sink's `UNREACHABLE`, so it was never left out.

**Cause.** Any finished step put the patience back, and a publisher that starts again repeats steps that need no call.

**Fix.** The patience falls only when the sink lists a batch that this publisher has not yet seen listed. So it doubles for as long as the sink stands still.
A call that is given up could also count as out of reach. By reading, a sink that is slow for all would then have one sound worker after another left out, each new one starting at 10 s.

**Cost.** A worker that is cut off is left out only once the patience has passed the sink's own time limit. For a limit of 15 s, that adds one call of 10 s.

**Test.** The case `slowListing` of the same test.
