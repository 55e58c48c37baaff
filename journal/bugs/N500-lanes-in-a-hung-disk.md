# N500: a hung disk under state stops a job for good

**How it showed.** Simulator seed 7800126 at e0b57696 has state on disk, and one worker's disk hangs after the storm. The job waited for that worker "to stop the last attempt" until the run ended.
The worker's heartbeats came on time, and said that its disk was well.

**Cause.** A heartbeat's stall counted only the block store's writes. A lane that hangs in a file of state finishes no batch, so no block is written, and nothing shows the hang.
It was found only if a block happened to be under way.

**Fix.** `StateFiles` notes every call of the disk while it lasts, and the heartbeat carries the longer of the two stalls. The leader's rule for hung disks does the rest.
A call of many reads gets 10 ms for each before it counts, so that a disk which is only slow is not left out. The cost, two readings of the clock and an entry in a set for each call, was not measured.

**Test.** `StateOnDiskTest.aWorkerWhoseLanesHangInItsDiskIsLeftOut` hangs a disk between batches. Without the fix no further batch is committed; with it the job catches up within 10 s.
