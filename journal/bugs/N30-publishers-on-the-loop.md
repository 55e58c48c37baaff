# An exception in a publisher ended every worker

**How it showed.** In the simulator, a sink's stored progress was replaced by bytes that cannot be decoded. Each worker ended as it read them.
A `LogException` with no remedy could not be put in a heartbeat, and a long one had no bound there.

**Cause.** A publisher outlives its job's attempts and its host, so it has a scope of its own, and that contained nothing. Neither did the scopes in which
a user's `Sink` reads the commit log.

**Fix.** A publisher halts at an exception, and hands it to the job's host, which loads the job again and fails it at the second. If it is leaving already,
it goes on with the next step of that, so its threads end. A reader of the log passes the exception to the thread that waits for it. A remedy is cut like any other message.

**Cost.** None on a batch's way.

**Tests.** `PublisherContainmentTest` and `WaitReasonTest`. No test has a user's `Sink` meet a damaged log.
