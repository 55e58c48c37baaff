# S3: the batch that closes millions of windows is late

**How it showed.** 800,000 payments a second, 10 million cards, tumbling windows of 20 s, four lanes. Each close has about 8 million windows, and the decisions of that batch wait for them.

**Narrowed, and still open.** With [a tighter loop](../decisions/fetching-what-is-due.md), three closes took 268, 488 and 381 ms from close to commit, where 721f7938 took 701, 500 and 481. The aim is 300. That is one run each, on 8 cores of an AMD EPYC.
Each window is still cleared, copied for undo, hashed and passed to the user's function. More lanes share that work.

**Rejected: spreading the closes over batches.** The watermark would pass before a result is made, so a later window on event time would take the result as late. And a bound for each key group would make a row's batch depend on the number of key groups.

**Tried, and removed: clearing after the commit** (8c42c060). A scan found the windows of one time, and their stamps were set only once the batch was committed, so undo and a checkpoint under way copied nothing.
The batch that closes 2 million took 249 ms of CPU with its commit, against 260. On a cluster of one lane on shared cores, three closes took 1,006, 290 and 706 ms; the run of the old code did not finish. So the copies were not the cost that we had guessed.

**Tests.** None, since only a timing shows it.
