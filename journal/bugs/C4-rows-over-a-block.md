# Over 1 GiB of rows in a batch ended every worker

**How it showed.** One batch made 1.1 GB of rows on one worker. The block store's refusal reached the loop, and recovery handed the batch to each worker in turn.

**Cause.** Nothing checked the rows against the largest block. Above 2 GiB their size overflowed, and a buffer that could not be had ended the worker too.

**Fix.** `OutputLimit` fails the job, with the size, the limit and the remedies. A remake whose rows no longer fit a block is refused. Splitting the rows into several
blocks was rejected: a substitute has its original's rows in any order, so a remake would have to know which rows went into which piece.

**Cost.** One comparison a batch.

**Test.** `StoreLimitsTest.rowsThatFitNoBlockFailTheJobAndEndNoWorker`. The refused buffer has no test.
