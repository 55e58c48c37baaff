# N270: a block that lost both its copies held up every later checkpoint

**How it showed.** By reading, and then in two tests. A holder lags, so that a writer has over 64 MiB of blocks with only two copies. Both copies of such a block are then lost, while the writer's process lives on.
No checkpoint of the job counted again, no input was released, and `takt stop` waited for ever.

**Cause.** Past 64 MiB a writer let go of a block's bytes, and only asked the holders whether repair had brought it. With no copy left, it never did. A checkpoint waits for its own chunks, and for all output before it.
Even output that a reader had caused to be made again did not end the wait, since the writer asked only for the original.

**Fix.**

- Only output is let go. Nobody would make another block again, and its writer bounds what it has open: a checkpoint by its lanes, an import by 32 chunks, a jar by its size.
- For output that was let go, a substitute counts too.
- An overdue checkpoint reads the oldest output that it waits for, every 2 s. If that is lost, the read has it and the output after it made again.

| option | why not |
| --- | --- |
| Never let go | Output has no bound: batches go on while a holder lags. |
| Let the checkpoint count without the lost output | It would release the input from which that output can still be made. |
| Give the checkpoint up, and order another | That mends a lost chunk. The next one would wait for the same output. |

**Cost.** A checkpoint's open chunks stay in memory until their last copy, and no longer count towards the 64 MiB. A checkpoint that is 8 s overdue reads one block every 2 s. Neither was timed.

**Tests.** `LaggingHolderTest`, and `PutAndGetTest.chunksGetTheirCopiesThoughBothHoldersThatHadThemLoseTheirDisks`. Both fail without the fix. The test of the 64 MiB wrote chunks, and now writes output, with the same limit.
