# A torn write made a metastore member count as empty

**How it showed.** A power loss tore the last, unconfirmed record of two members' logs, and the metastore never served again. With one torn, one
lagging and one empty, it went back in time, and 73 batches that had been read got other digests.

**Cause.** ZooKeeper's reader throws at a wrong checksum, so the whole folder counted as unreadable. Such a member reported no history, which
the floor took for an answer, and erased its folder once the others served.

**Fix.** `LogFile` reads past damage. The end of the newest log is cut if nothing whole follows the damage, or if a sector there was never written
and what follows spans under 2 s, as one sync can. The floor then guards the member as any with an old disk. With other damage the member reports
how far its files reach, and another must reach as far. The files are then moved to `set-aside`, and not erased.

**Last writes.** One damaged disk with a write that nobody confirmed must not stop the cluster. So at first two whole folders outvoted a damaged one, and later
only its last 4 s. Both lost confirmed writes beside an old copy and a member that lagged, which looks the same on all three disks. The second also overlooked what only a snapshot showed.

There is no need to tell the two apart: a write that was not confirmed may still be applied. The damage is seldom in the last records, so the member hands those to the
furthest whole one (`LogTail`), which adds them to its log. The tail begins with that member's own last record, byte for byte, so another cluster's writes cannot get in. Nothing is outvoted any more.

**What is left.** Rot in the very last record looks like a tear. That member then has an old disk, which loses a write only if its other copy is lost too.

**Cost.** Members wait for an operator if the only folder with the last writes cannot hand them over: they are damaged themselves, the record before them is gone, or
the others are an epoch behind. There is one more message. `set-aside` takes the room of one history.

**Tests.** `DataFolderTest`, `FloorTest`, `LastWritesTest`.
