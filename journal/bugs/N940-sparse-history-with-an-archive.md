# N940: with an archive, sparse history reached its sink at one batch a minute

**How it showed.** The tutorial's live job reads 1,000 payments that lie 86 s apart. It committed them in seconds, and its Kafka sink had 8 rows after 8 minutes.
The status blamed the sink. The publisher's threads were idle, and the rows' timestamps were 60 to 75 s apart. No row was wrong.

**Wrong guesses.** That the machine was too busy, and that it was [N575](N575-history-into-a-keyed-sink.md).

**Cause.** A job with an archive writes no rows over 5 s of batches ahead of its sink's listing. After a longer gap, a batch's rows so wait until the empty batches before it are listed.
`LogsPublisher.advance` looked for rows to release first, and noted the listing's progress afterwards. So the listing's confirmation released nothing, and the rows waited for an unrelated event.
With dense or live input, such an event always came at once.

**Fix.** It notes the listing first. The 1,000 rows then took 35 s, in one run with all nodes and three brokers on five shared cores.
Each batch after a gap of over 5 s still waits for the listing, which is listed with N575.

**Test.** `ArchiveTest.aSparseBacklogReachesTheSinkWithoutPauses`. Without the fix, 3 of its 100 batches with rows are listed after 15 simulated seconds.
