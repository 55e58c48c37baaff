# N97: a fetch that was too large to arrive in 2 s was sent again for ever

**How it showed.** A review of what was left of [N78](N78-large-batch-begun-anew.md) found it. A scripted broker that answered only fetches of up to 200 kB in time got eight of 1 MiB, and the reader had no record.
A lane asks for 8 MiB or more at a time, so with a backlog a link that gives it under 4 MB/s would do the same, and so would a starved broker.

**Cause.** An answer that misses `request.timeout.ms` is lost whole, and the next try asked for as much.

**Fix.** After a timeout a partition's fetches shrink to an eighth, down to 4 KiB, and they double again with each answer that takes under 400 ms (`FetchSize`). A longer timeout would not do:
the worker is left out after 5 s without an answer, and its successor begins anew.

That was not enough. A tester of the fix gave each worker 3 Mbit/s, and a job on 47 MB was in its 40th attempt after three minutes, with almost no record. Each attempt began again with the full size, and was ended before it had shrunk.
A process's new cursors now begin with the size that its last ones had got to, and an answer that takes a second halves it too. The same job then had all its records after 60 s, where the link needs 42.

**Cost.** After a broker's freeze, the first three fetches of its partitions are smaller than usual. On a link whose round trip exceeds 400 ms they stay small, and one of over a second makes them so. Neither was timed.

**Test.** `FetchesTest.aBacklogIsFetchedInPartsThatArriveInTime` and `BacklogFetchesTest.aNewReaderAsksForNoMoreThanTheLastOneCouldGet`.
