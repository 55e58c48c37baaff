# N175: one batch that ran live could be too large to run again

**How it showed.** A tester of the fix of [N183](N183-large-records-in-a-replay.md) ran a job with `--spread 1` that shuffles 2.4 GB in each batch. Left alone, it finished. After a kill, or a cancel and a resume, it
failed with an integer overflow, as it does on ef2796fd. With 3.6 GB a batch, its lost output could not be made again: "one batch sends 1170 MiB from one worker to another".

**Cause.** There are two.

1. A live batch passes its parcels singly. A replay and a remake copied all of a lane's into one bundle, and a buffer holds 2 GiB.
2. A frame holds 1,023 MiB. A remake spreads a batch over all workers, also one that never left its own, so it may send what the live batch did not. A replay on other workers than ran the batch may do so too.

**Fix, of the first.** `Bundles.pack` begins another bundle for a lane after 64 MiB. Its readers already took several for a lane, so no format changes, and it copies the same bytes as before. The tester's job now finishes with the
right rows after a cancel and after a kill (one run each).

**Fix, of the second.** A frame with over 16 MiB of parcels goes in pieces (`LargeFrame`). An offer with the parcels' lanes and sizes travels in its place, and is kept, asked for and sent again like any small frame.
The receiver pulls pieces of 4 MiB, four at a time, and copies them into whole parcels (`FrameAssembly`). While pieces keep coming it does not ask for the frame. Once they stall it does, and pulls the missing ones along
the way that the next offer comes. So the sender keeps no state for pieces, and no timer is new. Smaller frames have the same bytes and the same path as before.

That also lifts the limit from live batches. On a real cluster of three workers, the tester's job with 3.6 GB a batch had all 12,000 rows made again, and with 2.4 GB it finished after a cancel (one run each).

**Broadcast tables.** A table has at most 16 MiB, but goes to each lane once for each stage that reads it. So by the code, one frame could have outgrown the limit with over 64 such copies on a worker. They travel as parcels, and so now in pieces.

**The options that lost.** Pushing all pieces at once would overrun a link's queue of 256 MiB. Failing a live batch that shuffles over 1 GiB would stop jobs that run today, and not help what is committed. Remaking with the batch's first owners
needs as many workers as it had.

**Cost.** Three messages in the unreleased protocol 3. A frame of over 16 MiB takes one more round trip and one more copy, and a lost piece is noticed after 0.85 s. Eight batches of 360 MB on three workers, with frames of about 40 MB, took 19.7 and 19.0 s, against 19.1 s on ef2796fd, whose other run failed. With 24 batches it took 70.6 and 69.5 s, and once over 80 s, where it was cut off,
against 75.6 s, 36.6 s and a failure. All ran on three cores of a crowded machine, so these figures settle little. Workers still need the memory for a batch and its bundles.

**Tests.** `BundlesTest` for the first; without the fix, 72 MiB went in one bundle. For the second, `LargeRecordsTest.inARemakeOfOneLargeBatchThatRanOnOneWorker`. To need little memory, it does not reach the limit:
without the fix, a remake's messages grow with one batch, here of 150 MiB. `LinksTest.theRestOfALargeFrameGetsAroundADeadLink` cuts a link between two pieces. In the storm's odd seeds over 1,000, frames of over 1,000 bytes go in pieces.
