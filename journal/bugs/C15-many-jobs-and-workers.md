# Many jobs, or many workers' ids, ended every leader

**How it showed.** With 10,100 jobs of long names no coordinator could take over, and `delete` failed. A roster of more than one write's
900,000 bytes threw on each leader's loop. Members with full disks waited with up to 11 snapshots.

**Cause.** ZooKeeper's client hangs up on an answer of over a megabyte, and the list of jobs is one answer. Only retired workers' seats were
used again. Old snapshots were purged only by a member that served.

**Fix.** The client takes 64 MiB, so a cluster that is past the limit opens too. A new leader reads 64 records at a time, and a submit past 10,000
jobs is refused. Past 2,000 seats or 850,000 bytes, a newcomer takes the seat of the worker that has been down longest, or is turned away with an
event. Each snapshot purges the old ones, and so does a member that waits for room.

**Cost.** A cluster with over 10,000 jobs of short names used to work, and must now delete some before the next submit.

**Tests.** `FullMetastoreTest`, `MetastoreTest.aListOfOverAMegabyteIsRead`, `DataFolderTest.eachSnapshotMakesRoomForItself`.
