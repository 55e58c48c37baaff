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
