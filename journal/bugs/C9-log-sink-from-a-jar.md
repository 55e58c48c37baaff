# C9: a `LogSink` from a job's jar never worked

**How it showed.** It got no rows, and the job waited with "no shards to claim" for ever.

**Cause.** The proxy around a jar's connector showed it only as a `Sink`.

**Fix.** The proxy keeps `LogSink`, and covers its `Logs`. The engine had made several calls of `Logs` on the event loop, where a user's code could have ended or held up the worker. Opening, `width`, `spreadOf`,
the entry for a whole batch and a chunk's measures now run on the sink's threads, and an answer that does not fit its question is a failure that is reported and tried again.

**Left.** A call that never returns holds up that sink, and no other; the status then says only that the sink stands still.

**Cost.** Each read of the commit log passes through the sender's thread once before its rows are encoded, for Kafka too. `benchmarks/publish 15 500000:partitions=8` shows no difference, from
a commit until a consumer has its marker, on 32 AMD EPYC cores with three runs each in turn. The newer commit also has other fixes.

| commit | p50, ms | p99, ms |
| --- | --- | --- |
| ef2796fd | 37, 39, 37 | 62, 61, 56 |
| 44207ad7 | 39, 34, 38 | 65, 51, 55 |

**Test.** `OwnSinkTest.aSinkOfLogsInAUsersJarGetsEachRowThoughEachOfItsCallsThrowsOnce`.
