# With an archive, a sink that had lost rows was never filled again

**Found by** the simulator, in 2 of 400 storms with archives (seeds 1907 and 2952), while H5's fix was checked. Seed 1907 fails in the same way at c9991584. The job stayed `stopping`, and blamed a sound sink.

**Cause.** A job with an archive writes no row over 5 s of batches beyond its sink's listing. After a refill, the publisher took the listing's end from the progress that it had read at its own start, however long ago.
The lost rows then lay too far ahead, and the listing could not move without them.

**Wrong guess.** That it was [N940](N940-sparse-history-with-an-archive.md) again, since both seeds have sparse history.

**Fix.** The first publisher starts from the mark that it has itself listed, if that is further.

**Test.** `ArchiveTest.aSinkThatLosesRowsLongAfterItsOnlyPublisherBeganGetsThemAgain`.
