# N231: An added source, or a range beside a live topic, was empty for up to a minute

**How it showed.** A tester of the connectors added a blocklist that another job reads to a job from an export. The block came 158 batches after the job's first, and 20 payments
of the blocked card were approved. A new job with the blocklist as a range did the same. It took no fault.

**Cause.** An idle partition's offset is stored as 0, except in the first seal of each minute. A reader skipped the seals from before its first batch, so it took each 0 for its own first offset, and
held the history back until the next minute.

**Fix.** A reader that may have such a history, as in [N230](N230-added-source-moves-records.md), takes the seals from two minutes before its start. Those include the first of a minute. It takes none from before
its source's own batch 0, so a job that begins with its source makes the batches that it made.

Reading all seals would be simpler, but a quiet topic has up to 150 MB of them for each day and worker.

**Cost.** Such a reader, and one that restarts at a position that the cap ended, reads two more minutes of seals: 1,200 entries for each worker that seals, at an interval of 100 ms.

**Test.** `AddedSourceTest.itsHistoryIsInItsFirstBatch`.
