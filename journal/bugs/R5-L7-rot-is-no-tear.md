# Rot in a member's last record was cut as a tear (L7)

**How it showed.** A and B confirm a write while C lags. A bit of A's record flips, and B's disk is emptied. A cut the record, and the metastore went on without it.

**Causes.** There were three, and reading had found only the first.

1. `LogFile.isTorn` took any damage at the end for a tear.
2. A damaged member reported its last *sound* record, which C has too. So the path for damage would have lost the write as well.
3. ZooKeeper takes a wrong length or end mark for the end of the log, without an error. The folder then passed its check, also with sound records after the damage. A test that flips each byte found this.

**Fix.** A tear needs a sector that was never written, or a record without its end. Any other damaged record at the end counts toward the member's progress, with the zxid that its place gives it. A folder whose log reaches further than ZooKeeper has read is damaged.

**Wrong guess.** That a tear always ends at a sector. ZooKeeper writes a large record and its end mark in two calls, so `kill -9` can leave all but one byte. A length that has rotted upward looks the same, and the checksum over what is there tells them apart.

**Cost.** If a write that nobody confirmed rots on its only member while all members are down, they wait for an operator. Rot that zeroes a whole sector has the bytes of a tear, and [no rule can tell](R4-L1-L7-losses-without-a-fix.md).

**Tests.** `DataFolderTest.aLastWriteWithAnyWrongBitIsKeptAndCounts` and `aLastWriteWithoutItsEndIsCutOff`.
