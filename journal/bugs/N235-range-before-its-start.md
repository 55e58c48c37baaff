# N235: A range over a transactional topic read records from before its start

**How it showed.** A tester of the look-ups by time gave a range a `start` in a topic whose records were stamped well before their commits. With no fault it read ids 1 to 9, where the live job read 6 to 9.

**Cause.** A commit marker has the time of its commit, and an aborted record counts too, so the brokers can name an offset before the wanted record. A live job then passes over records until one is late enough.
A range was pinned without its start time, so it took them all.

**Fix.** A range keeps its start time too. Its readers and its replays already pass over records as a live job's do.

**Cost.** None. A range that was submitted earlier reads what it read.

**Test.** `SealedRangeTest.itPassesOverTransactionsFromBeforeItsStart`.
