# A repeated `DELETE`, and an overtaken read, got 404 (T64)

**Found by** the independent tests of 90a5ac5d, as a lead.

**How it showed.** A `DELETE` that was sent again with its `Takt-Token` got 404, where every other change gets its first answer. A read whose batches expired while it waited for its turn got 404, which means that there is no such job, and not 410.

**Causes.** The route looked the job up before it asked the leader, who remembers the token. And the reader had one exception for a deleted job and for expired batches.

**Fix.** The route asks the leader first, and looks the job up only after a refusal. `NotFoundException` says whether the batches have expired, and every route then answers 410.

**Cost.** None.

**Tests.** `HttpApiTest.aRepeatOfADeleteGetsTheFirstAnswer`. The read is a race, so its halves are tested apart, in `ReadingTest` and `RequestFilterTest`.
