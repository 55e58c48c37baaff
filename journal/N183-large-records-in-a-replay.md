# N183: a job with large records could not be recovered, nor its output made again

**How it showed.** A tester of the core shuffled 100 records of 600 KB in each batch. The job ran well. After one kill, or a cancel and a resume, it failed with "one batch sends 1192 MiB" or an
integer overflow, and so did each further resume. When its output was lost, none of 8,000 rows could be made again.

**Cause.** A replay joins up to 64 batches in a stretch, and a remake in a round, with one frame to each peer. Both ended early only by the count of input records. The lineage did not say how many bytes a batch had shuffled.

**Fix.** A batch's totals now have the bytes that all workers made, and those of the busiest worker. The sum alone would miss a hot key in a large cluster, and the busiest alone a replay on fewer workers than ran
the batch. So a worker is taken to get the busiest one's bytes and its share of the sum. Batches are joined only up to 64 MiB of that, and a larger one runs alone. See also [N175](N175-one-large-batch-run-again.md).

Earlier releases recorded no bytes. A replay is planned ahead, so it runs their batches one at a time, which happens only until the first checkpoint after the upgrade. A remake may have days of them. It begins with one batch,
and takes the next ones to have as many bytes, for each batch and each record, as the last round had, or as their rows had ([N174](N174-large-rows-of-an-earlier-release.md)).

**Records that suddenly grow.** Such a guess can be far too low. The round's frames then go [in pieces](N175-one-large-batch-run-again.md), so only memory bounds it. If a worker runs out of that, or ends, the remake begins anew
and runs that round's batches one at a time. Before, each try made the same guess. `LargeRecordsTest.aRoundThatOutgrowsTheMemoryIsRunAgainBatchByBatch` shows it. It has not met a real lack of memory.
The first guess can still cost that worker, and nothing that an earlier release stored can prevent it. `inARemakeOfAnEarlierReleasesRecordsThatSuddenlyGrow` is expected to fail.

**Cost.** Two varints in each receipt and manifest, in the unreleased version 3 of the log's formats, and one in a remake's outcome. A job whose busiest worker handles over about 1 MiB a batch replays in shorter stretches. Neither that nor the first
replay after an upgrade was timed.

**Test.** `LargeRecordsTest`, in the simulator. Without the fix, batches of 4 MiB went in messages of 82 and 104 MB.
