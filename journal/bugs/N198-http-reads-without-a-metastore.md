# N198: An HTTP read waited 30 s for the metastore, and not 4 s

**How it showed.** The tester who checked every promise killed or froze two of three metastore members. A read of rows or batches got its 503 after 30 s.

**Cause.** The limit of 4 s held only for the open reader. The look-ups before it had the client's usual patience.

**Fix.** All of `ReadRoutes`' look-ups have that limit, and each request for a job begins with one.

**Cost.** A long poll now ends with a 503 if the metastore is silent for 4 s, and the client asks again.

**Test.** `StatusPageTest.thePageAndTheMetricsSayThatTheMetastoreIsAway`.
