# N630: a job that was behind fetched its input again for each batch

**How it showed.** Two workers with heaps of 512 MB read 48 partitions at 500,000 records a second, fell behind and stayed there. 95% of their lanes' time went to `Replayer.readAside`, and 3% to the job.

**Cause.** A round of fetches asked for 8 MiB, which unpacks to more than the 32 MiB that such a lane keeps. So in any backlog it dropped values. For each batch and partition it then fetched a megabyte again, and unpacked all of it for a thousand records.

**Fix.** A round asks for 3 MiB, and no partition fetches beyond the next batch while all together hold 16 MiB. So usual text is dropped only if one batch does not fit. A second fetch is no larger than the first, and is unpacked only up to the cut's end.
Keeping that second fetch for the next batch was the other option. It would hold the very bytes for which there was no room.

**Test.** `ReaderMemoryTest.aBacklogOfSmallBatchesDropsNoValues` failed without it. The job was not profiled again. With its brokers and its load on the same 4 cores, it had not finished after 270 s.
