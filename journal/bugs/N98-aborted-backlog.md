# N98: a worker that passed over a long aborted transaction seemed stuck

**How it showed.** A review of what was left of [N78](N78-large-batch-begun-anew.md) found it, and a test on scripted brokers showed that the reader did not say that it was at work.
By reading, its worker is then left out after 4 s with no reason from its reader, and the next begins at the same offset.

**Cause.** Only a fetch that brought records counted as a backlog. Aborted records bring none, nor do those before a job's start time.

**Fix.** A fetch counts if it has moved the offset on, and more follows.

**Cost.** None.

**Test.** `BacklogFetchesTest.soItIsWhileItPassesOverAnAbortedTransaction`.
