# N183: a job with large records could not be recovered, nor its output made again

**How it showed.** A tester of the core shuffled 100 records of 600 KB in each batch. The job ran well. After one kill, or a cancel and a resume, it failed with "one batch sends 1192 MiB" or an
integer overflow, and so did each further resume. When its output was lost, none of 8,000 rows could be made again.

**Cause.** A replay joins up to 64 batches in a stretch, and a remake in a round, with one frame to each peer. Both ended early only by the count of input records. The lineage did not say how many bytes a batch had shuffled.

**Fix.** A batch's totals now have the bytes that all workers made, and those of the busiest worker. The sum alone would miss a hot key in a large cluster, and the busiest alone a replay on fewer workers than ran
the batch. So a worker is taken to get the busiest one's bytes and its share of the sum. Batches are joined only up to 64 MiB of that, and a larger one runs alone. See also [N175](N175-one-large-batch-run-again.md).

Releases before 721f7938 recorded no bytes. Their batches run one at a time, as they first did, in a replay and in a remake alike.

**The guess that lost.** A remake may have days of such batches, so 721f7938 joined them, and took each to be like the last round. If a worker then ran out of memory, the remake began anew and ran that round's batches
singly. We called the first such loss unavoidable. It was only the price of the guess: a batch that ran alone once fits alone again. Without the guess a remake of that old lineage takes a round for each batch, which
was not timed. It ends one retention after the upgrade from ef2796fd. `RoundBytes`, its second try and a field of a message are deleted.

**Cost.** Two varints in each receipt and manifest, in the unreleased version 3 of the log's formats. A job whose busiest worker handles over about 1 MiB a batch replays in shorter stretches. Neither that nor the first
replay after an upgrade was timed.

**Test.** `LargeRecordsTest`, in the simulator. Without the fix, batches of 4 MiB went in messages of 82 and 104 MB. `noRoundOfAnEarlierReleasesBatchesOutgrowsTheMemory` replaces a test that demanded one such failure.
