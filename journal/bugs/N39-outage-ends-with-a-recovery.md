# N39: the end of a sink's outage could cost a recovery

**How it showed.** In the simulator, all workers were cut off from a sink and then reached it again. The job recovered once without its publisher, and later took that worker back. No row was wrong.

**Cause.** A publisher that cannot reach its sink asks another worker, and took a yes as proof that it alone was cut off (`SinkAccess`). The outage may have ended since its own last try.

**Fix.** After a yes the publisher tries the sink afresh, on a thread of its own. It counts as cut off if that fails, or takes a second longer than twice the other's try. The answer says how long that was, so that
[slow machines](N9-starved-workers.md) are given more time. If its try succeeds but its writes still fail 6 s later, it counts as cut off all the same.

Waiting for the publisher's next ordinary try would not do. With Kafka that may use a connection that was begun in the outage, and a `Sink`'s `claim` may hang for good.

**Cost.** A worker that really is cut off is replaced up to about a second later, and 6 s later if only its writes fail. A `Sink` gets one more `claim` in such an outage. Message 201 has one more component.

**Tests.** In `PublishingTest`: `theEndOfAnOutageOfTheSinkCostsNoWorker` and `aWorkerThatReachesTheSinkButCannotWriteToItIsReplaced`.
