# `/metrics` timed out in an outage, and a worker that was down had a full disk (B5)

**Found by** the independent test of deployment and monitoring, at c9991584.

**How it showed.** With all workers gone and seven jobs, a scrape took 14 s, so only `TaktNoLeader` fired. A worker that was down had `takt_worker_free_bytes` 0, so `TaktDiskFills` fired.

**Causes.** Each job's delays were read from its log with a limit of its own. A missing heartbeat was printed as zeros.

**Fix.** All jobs share 3 s. Each gets an equal part of what is left, and at least 500 ms. Their order is random, so no job always lacks its delays. A worker without a current heartbeat has only `takt_worker_up`.
A thread for each job would have served all, but with no bound on threads or memory.

**Tests.** `WatchingTest`.
