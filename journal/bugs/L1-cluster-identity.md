# One start with the wrong metastore erased every block

**How it showed.** The members started once on empty folders, or one of them on the folder of another cluster with more elections, or the
workers with another cluster's keys. Within 20 s the workers' folders were empty, and with the right folders back no row could be read. A
worker that outlived a wiped cluster kept its roster, and blocked the new cluster's jobs.

**Cause.** Nothing had an identity, and deletion followed from absence: a leader had workers delete every job that it did not list. Members
compared epochs of unrelated histories, and the highest won.

**Fix.**

- The first coordinator draws a random id and stores it as `/cluster/ID`. Workers and coordinators carry it as the name of an empty file, which
  cannot be torn and needs no room, and in the handshake. Neither touches its data or heeds a leader before its folder and the metastore agree
  (`Identity`). Both watch the entry, and every write of a coordinator checks it.
- Members compare their `Origin`: the id, and the time of the first election, which the folders of both releases have too. Another cluster's
  member counts as silent, and exits if most differ from it. A history that no coordinator led is set aside once a cluster's appears.
- A worker's folder without an id is adopted if it has no blocks, or shares a random number with the metastore: a job's id or its last
  incarnation. A coordinator's folder of an earlier release refuses an empty metastore, and any coordinator's gets the id only once a worker
  has joined, so an accident in the upgrading start leaves nothing to undo.
- Blocks go only for a tombstone. A submit stores one before its jar and lifts it with the record, so one that is cut short leaves nothing.
- A coordinator notes the lease's version every 2 s and a worker every 10 s, and each refuses a metastore that is behind it. Otherwise all members on old copies would
  have a leader declare committed output spent.

**Workers that ran on.** Members and coordinators were put back together from copies, as on shared machines, while the workers ran. A worker looks at
the lease every 10 s. In that time the old copy's leader ran the job again and had all copies of later output deleted. A heartbeat now carries the worker's
note, and a coordinator checks a later one against the metastore before it first hears that worker (`LeaseWitnesses`). A check by the worker at each new
session was the other option, and races with the leader. The cost is one field, and one read when a coordinator starts without a current note.

**A lease that caught up (N18).** Coordinators that were put back with the members renewed the old lease, and passed any note once they had run for as long as the copy was old.
Workers that started after that had later batches replaced. A note now has the leader's token too, and the lease lists where each of the last 16 leaders ended. A restored lease
reaches the noted version under another token. This costs up to 240 bytes in each write of the lease, whose format is at version 2.

**A refusal that was wrong.** A coordinator's folder counted as an earlier release's if it had `data/`. A new cluster whose nodes have a volume
mounted there so never started, and was told to use an empty folder. It now also needs the `lock` that only a node leaves (`NodeFolderTest`).

**Options that lost.** The id in `cluster.properties` would go with the keys, which the documented change of the secret replaces. A watermark
("all jobs up to this epoch are deleted, except these") is bounded, but is absence again. Tombstones without a bound end the metastore.

**What is left.**

- An old copy of an earlier release's worker folder, all of whose jobs that release deleted, is refused, with the advice to empty it. No fix can tell it from a foreign one: it holds
  nothing but blocks of random job ids and a random incarnation, and that release kept no trace of either. To let both join would bind another cluster's worker to this one. No data is lost
  by the refusal. Blocks of such jobs beside known ones stay, as do those of a worker that misses 10,000 deletions. An event names their files.
- Old copies on all members pass if they are younger than the last notes. Later jobs' blocks then stay, but the later batches of a job that the copy has are run again and replaced.
  No note can close that. A commit is confirmed, and read, once most members have it. Take one run in which the members are copied, commit, and are put back after a power loss, and another in
  which that commit's request is lost. Until another disk has synced news of the commit, both leave the same bytes everywhere, and the second must start. A disk that each commit waits for is
  one more member, and can be put back with the others. Notes can only be made more often.
- They also passed for a worker that started only after 16 more leaders had led the copy. That is [fixed](R4-U1-forgotten-leaders.md).
- A copy of a whole cluster has the same id.
- A worker without an id and without blocks joins any cluster, also a wrong one, and must then be emptied.

**Cost.** A worker or coordinator that starts while it cannot reach the metastore waits for it; before, such a worker served its blocks. A submit
makes one more metastore write, and submits and deletions store their tombstones one at a time. The handshake has 16 bytes more. A coordinator
syncs an empty file every 2 s, and a worker reads the lease and does so every 10 s. The metastore has `/cluster` and `/deleted`, up to 300 KB of names. A commit is unchanged. Nothing was timed.

**Tests.** `IdentityTest`, `ForeignFolderTest`, `VersionsTest`, and the storm's `WRONG_METASTORE`. One test of `IdentityTest` is expected to
fail, for the first case that is left. The second is [an assumption](../../docs/guarantees.md#outside-the-fault-model).

## Every place that deletes or overwrites

The rule: only on a positive, stored record, or on an age that several machines confirm.

| place | what goes | on what record |
| --- | --- | --- |
| `LeaderTerm.heard` | all blocks of a job | Its tombstone. Was: its absence. |
| `InactiveJobCleaner.delete` | a job's record, log and progress | The user's request, in one write with the tombstone. |
| `Tombstones` | the oldest tombstone | The bound. That can only keep blocks. |
| `JobEntry`, `LogWriter`, `ProgressStore`, `JobLog` | the previous record, head or progress | The entry's version, and the job's own log. Was: a version that a namesake repeats. |
| `Retention`, from `LogSealer` and `InactiveJobExpiry` | expired lineage, then by trim marks its output | The stored commit time against `expiredBefore`, the sink's stored progress, and the stored checkpoints. Was: one machine's clock. |
| `LogSealer` | tail entries | The head that names their sealed page, in the same write. |
| `Head.trimMarks`, `WantedBlocks` | output, checkpoints and lineage below the marks | A stored head. Peers pass marks on, now only within one cluster. |
| `JobEntry.spend` | an ended attempt's uncommitted blocks | The raised fence, and the head read after it. Wrong only with an old copy of the metastore, which is now refused as above. |
| `LosingOutput`, `Compaction` | a losing twin's output | The commit's winner. The segment goes after the rest is stored again. |
| `SurplusCleaner` | copies that a worker need not hold | Every holder's fresh confirmation, under the same stored roster. |
| `LocalBlocks` | a copy that fails its checksum; a segment with nothing wanted | The block's checksum; the rows above. |
| `SegmentFiles` | an index without its segment or about to be rewritten; its own probe | An index only saves a scan. |
| `Membership`, `SeatChoice` | a seat of a worker that is gone, or down in a full roster | The stored standing. No block goes with it. |
| ZooKeeper's sync with a leader | a follower's history | A leader of the same origin that reaches the floor. Was: any higher epoch. |
| `LogFile.cut` | the torn end of a member's log | Its checksum and shape; see [the torn log](L7-torn-log.md). |
| `LogFile.discardAfter` | a member's last writes | The leader's order to drop them, or its stored copy; or they are all refusals. See [the hole in a log](N6-batch-fell.md). |
| `Member.setAside` | the previous `set-aside` | A floor from the other members. Was: the unreadable files themselves, at once. |
| `DataFolder.purge` | snapshots and logs | Three later, valid snapshots. |
| `KeyFile`, `incarnation`, `lease-*` | their former contents | Only after the node has joined. No key is dropped. |
| `scratch/`, `rehearsal/`, `probe`, drafts | the node's own temporary files | None is needed. |
