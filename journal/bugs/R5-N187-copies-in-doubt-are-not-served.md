# A compacted copy in doubt was served (N187, N189, R4-A6, R4-T72)

**How it showed.** [The comparison](R4-N187-compacted-copies-are-compared.md) only logged when two copies differed without a third, or when the disk had no room. It did not run at all if every later copy was damaged.

**Fix.** In all three cases the broker does not serve, and names the way on. Where no rule can choose, the operator writes the right broker's index into `right-copy` (`Rulings`). A failed comparison is repeated after 5 s, since it reads a whole log.

| option | why not |
| --- | --- |
| Serve the broker's other partitions | Kafka's coordinators load their compacted logs as they start, and a replica that answers with errors can still be elected. |
| Prefer the leader's copy | With two replicas, the damaged one is as likely to lead. |
| Always wait for a damaged copy's repair | Two brokers with damage in different logs would wait for each other. So only one without any waits. One that has damage serves, and is compared at its next start; that takes three bad disks. |

**A trap.** A crashed leader's unacknowledged records differ from the new leader's. With three replicas that only cost a fetch. With two, the refusal would have called an operator after a plain crash. Such a branch is now cut before the comparison.

## A trimmed transaction stayed open

An image is taken within a transaction. The others abort it, trim its records, and compact its marker away. The comparison begins at their start, and so finds the copies equal. Kafka's snapshot of producers still has the transaction, so the image would hide every later record from `read_committed` consumers. Now a copy is replaced, without its snapshots, if another has both trimmed and compacted beyond its end. That copy had been fetched for the comparison anyway.

On three real brokers of 2b5a7ad3, a consumer got nothing from the returned one. With the fix it got every record. Two tries at that showed nothing: Kafka keeps a marker while its transaction's batch is in the file, even an empty one before the log's start. The trimmed segment must be deleted before compaction merges it.

## Two tests of A6 had no verdict

They waited for a tombstone and a marker to be compacted while a replica was away. `Tombstones` keeps exactly those, on purpose, so the product was right. The other records went, and these two went once the replica was in sync again. The tests now demand both.

## A compaction waited with its draft

`CleanerRoom` waited for any replaced segment to be deleted, however small, while its half-written one kept producers out. It now waits only if its draft costs producers nothing. Otherwise it writes on, or gives up. Deleting a replaced segment at once would also end the minute for which a finished one holds its room, but a read that meets the closed file takes Kafka's whole folder offline.

**Tests.** `CopyComparisonTest`, and `CleanerRoomTest.aCleaningNeverWaitsWithADraftThatHoldsUpWrites`.
