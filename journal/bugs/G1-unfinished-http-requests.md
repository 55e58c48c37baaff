# G1: unfinished requests shut out the API and the health checks

**How it showed.** Eight connections that sent one byte each hung a node's `/health`. Two thousand made the API reset every request.

**Cause.** The JDK's server reads headers on a thread, which a request kept for 120 s, and a request that found none was the one to lose.

**Fix.** `Strangers` counts a request from its first byte until it has shown the secret. It is cut after 10 s, and beyond 1,024 the oldest is cut, so the newest
always gets a thread. This also covers a refused request whose body never ends. A connection that sends nothing has no thread; the JDK closes it after 30 to 40 s,
and only the limit on open files bounds those.

**Cost.** A client needs to send its headers within 10 s. A health port may have 1,536 threads in place of 8.

**Tests.** `GuardsTest.unfinishedRequestsShutNobodyOut`, `HealthPortTest.unfinishedRequestsKeepNoCheckOutAndAreCut`.
