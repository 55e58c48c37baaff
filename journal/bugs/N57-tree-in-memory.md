# N57: a tree that goes wrong in memory is served

**How it showed.** A review of the metastore found it, and a test that changes an entry's version in a member's memory showed it.

**Cause.** A member answers from its tree, and members compare digests only afterwards, twice a second. A bit that flipped in a stored entry was not seen even then:
ZooKeeper takes an entry's digest when it is written or loaded. The entry was served, guarded writes were checked against it, and the next snapshot stored it.

**Fix.** `MemberTree` takes an entry's digest again whenever ZooKeeper gets the entry: before an answer, before it checks a write, and for a snapshot or a copy.
If it differs, the request fails, and the member starts again from its disk. Its folder is not condemned, since nothing wrong was stored.

**Cost.** One or two CRCs of the entry for each request, and of the whole tree for each snapshot, during which the member applies no write. [The cost of the fixes](../measurements/cost-of-the-fixes.md) includes it.

**What no member can see.** A write that changes in memory before the tree has it gets a digest of the wrong bytes, and the lists of children have no digest.
Checking more moves that gap and does not close it, since some instruction always follows the last check. Closing it needs each answer from two members, which is
another protocol than ZooKeeper's. The members' audit ends a wrong write within about a second, and Takt's records have checksums of their own, so a reader refuses changed bytes.

**Tests.** `HistoryTest.anEntryThatChangesInMemoryIsNeitherServedNorStored`. `aWriteThatChangesBetweenTheLogAndTheTreeShowsInItsDigest` shows what the audit finds.
