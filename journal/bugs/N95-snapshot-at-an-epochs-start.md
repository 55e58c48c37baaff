# N95: a metastore member refused its own sound folder

**How it showed.** A review of the code found it, and a test on one member's files showed it: "writes are missing after zxid 0x200000000", though no file was lost. It was not seen on a running cluster.

**Cause.** A member that leads an epoch without a write has a tree that is named after that epoch's start. If it then follows, it logs the next epoch's first write with a link to its last stored write.
A snapshot is due by the count of logged writes, and so can be taken before that write is applied. It bears the name of the epoch's start, which is later than the link. [The proof of a whole history](N6-batch-fell.md)
allowed that for a running tree, and not for one from a snapshot. The member then counted as damaged, and needed the others to start.

**Fix.** A link may lie before a tree that stands at an epoch's start. A link beyond the tree is still a hole.

**Cost.** None.

**Test.** `HistoryTest.itsSnapshotOfThatEpochsStartLeavesNoHole`. The test after it loses a log behind such a snapshot.
