# N174: an earlier release's large rows could not be made again

**How it showed.** A tester of the fix of [N183](N183-large-records-in-a-replay.md) had ef2796fd finish a job with 100 rows of 600 KB in each batch, upgraded the cluster, and removed the output. A read from batch 3
got no row: "one batch sends 1188 MiB".

**Cause.** A remake takes an earlier release's batches to have as many bytes as those of the last round. The rounds that only lead up to the wanted batch keep no rows, so they measured almost nothing, and the first round
that kept rows took 64 batches.

**Fix.** Those releases did record the size of each batch's rows. `RoundBytes` now foresees at least that much.

**Cost.** A remake of an earlier release's batches with over 1 MiB of rows each leads up to the wanted one in shorter rounds. That was not timed.

**Test.** `LargeRecordsTest.inARemakeOfAnEarlierReleasesLargeRowsFromALaterBatch`. Without the fix, batches of 4 MiB of text went in a message of 59 MB. With it, the tester's case reads all the 300 rows that it asks for.
