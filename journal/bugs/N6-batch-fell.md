# N6: an iterative job stood still, and its last batch fell

**How it showed.** In `checker/check --short --twin on --busy-machine` with seed 819123220, on the code of 5cea559d and a crowded machine. The run was ended without a verdict.

1. All nodes were killed, and bits were flipped in one worker's files. A minute later all were killed again, and half of that worker's files were removed.
2. The refit's attempt 11.21 went on at batch 104431. An upgrade made it `stopping`, and 25 s later attempt 11.22 went on at batch 72707, from a checkpoint at 64754. A reader already had iteration 104230.
3. The log then said that the checkpoint after 42675 had no copy, and that the lineage from 35346 was too long to hand out at once. Remakes began from 56553, 35347 and 607, and their threads were later found parked.
4. Eight minutes later every node was alive and the six other jobs ran. The refit was still `stopping`. `takt status` gave its batch as 104230, and 20 s later as 72506.

**Cause.** The second fault also removed two snapshots and a log file from one metastore member. It loaded an older snapshot and the log of the next epoch, claimed the newest write, and
was elected with a tree that lacked the writes between. All three members then logged ZooKeeper's digest mismatch, and each gave its own log head. `DataFolder` looks for such a
hole by the digest of an epoch's first write. But real epochs begin with a refused write, which has no digest, so that check passed everything. ef2796fd has the same code.

**A first fix** let the first write of the epoch that has a digest decide. A log with only refused writes after the hole still passed.

**The same kind.** Reading ZooKeeper's source showed more ways to a tree that is not the history which the member claims.

| id | how | fix |
| --- | --- | --- |
| N6 | A hole before an epoch. | An epoch's first write opens a log, whose header names the write before. The proof goes with the file, so no subset of files can lose it (`Continuity`). |
| N15 | The logs are lost and `currentEpoch` is kept. Elections go by the epoch first, so the member beats whole folders of the epoch before. | A file's name says how far the history reached at that epoch. Without the file, the member gives the epoch up (`EpochFiles`). |
| N15 | A flipped bit raises `acceptedEpoch`. The member refuses the leader for ever, and so does each that restarts. | The leader promises that epoch too, and calls an election. |
| N16 | No damage at all. A member that is elected takes a snapshot, with writes that only it has. Told later to drop them, ZooKeeper cuts the log and loads that snapshot. It also keeps one write too many if a log begins with it. | `DataFolder.truncateLog` removes later snapshots and cuts exactly. If the rest does not reach the point, the server starts again from its disk. |
| N16 | Having dropped writes, a member applies the leader's next ones without logging them, and that leader goes before the snapshot. | A tree that is ahead of the folder is stored before the election. |
| N17 | Files go or rot under a running member. At an election it reads its log again, and votes with less than it acknowledged. | Each read must reach what was stored. Otherwise the server starts again, and the floor guards it. |
| N6 | A snapshot has parts of later writes, and the log that completes them is lost. | Snapshots are exact, on disk and from a leader (`MemberTree`). An earlier release's is refused unless the logs reach its end. |

**While it runs.** ZooKeeper's own mismatch is no reason to stop. A copy from a leader has parts of later writes and no digest, so a healthy follower reports mismatches until it
has applied those. By reading, a snapshot's digest can also be one write behind, and after 2^31 creations under one entry the leader foresees wrong digests for all members at once.
So members compare the digests that their trees really had after the same write (`TreeAudit`). Equal trees cannot raise that alarm. Most members decide, so that a wrong
leader does not replace two right trees, and otherwise the leader does.

**Earlier releases' folders** have no links, and there the digest decides. If only refused writes follow, they are cut off, since they changed nothing. Their epoch goes too.
Members are then ordered by their last writes alone. That is safe once: a write in an epoch shows that a majority had the history which that epoch began with.

**Cost.** An epoch's first write makes a file and syncs the folder. A snapshot holds writes up while it lists the entries, without copying their bytes. Each member asks the others twice a
second. A leader's copy has 8 bytes more, and the members' question and answer one field each. A member whose tree differs waits like any that restarts. Nothing was timed.

**What is left.** A tree that [goes wrong in memory](N57-tree-in-memory.md) serves until its digest shows it.

**Tests.** `DamagedFilesTest` strikes each subset of three real members' files. `HistoryTest`, `TreeAuditTest`, `OldDiskTest`, `DataFolderTest`. In 61 kills and freezes of real members under
460,000 writes, half of them with files removed, no confirmed write was lost and no whole folder was refused. The check's first run has not been repeated to its end.
