# N175: one batch that ran live could be too large to run again

**How it showed.** A tester of the fix of [N183](N183-large-records-in-a-replay.md) ran a job with `--spread 1` that shuffles 2.4 GB in each batch. Left alone, it finished. After a kill, or a cancel and a resume, it
failed with an integer overflow, as it does on ef2796fd. With 3.6 GB a batch, its lost output could not be made again: "one batch sends 1170 MiB from one worker to another".

**Cause.** There are two.

1. A live batch passes its parcels singly. A replay and a remake copied all of a lane's into one bundle, and a buffer holds 2 GiB.
2. A frame holds 1,023 MiB. A remake spreads a batch over all workers, also one that never left its own, so it may send what the live batch did not. A replay on other workers than ran the batch may do so too.

**Fix, of the first.** `Bundles.pack` begins another bundle for a lane after 64 MiB. Its readers already took several for a lane, so no format changes, and it copies the same bytes as before. The tester's job now finishes with the
right rows after a cancel and after a kill (one run each).

**What is left.** The second. The remake or the job stops with the message above, and gives no wrong row. No fix was tried: it changes the way of every batch's frames, and needs fault tests at that size.

The best design is to send a large frame in pieces:

- `FrameTransport.send` cuts the parcels into pieces of at most 16 MiB. Each has its number and their count.
- `AwaitedFrames` holds a sender's pieces, and takes its frame to have come once all have, with the parcels in their order.
- `FrameOutbox` keeps the pieces under their key. An ask names the first missing piece, so that a slow link is not sent gigabytes again. Only a few pieces are under way to one peer, so that heartbeats are not held up behind them.

That would also lift the limit from live batches, and from the overfull round that N183 leaves. The workers would still need the memory for the batch and its bundles.

Two other designs do less. Failing a live batch that shuffles over 1 GiB would stop jobs that run today, and not help what is committed. Remaking with the batch's first owners needs as many workers as it had.

**Tests.** `BundlesTest` for the first; without the fix, 72 MiB went in one bundle. `LargeRecordsTest.inARemakeOfOneLargeBatchThatRanOnOneWorker` is expected to fail. To need little memory, it does not reach the limit:
it shows that a remake's messages grow with one batch, here of 150 MiB.
