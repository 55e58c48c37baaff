# A follower gave aborted records and deleted keys, or held a job up

**Found by** the independent test of Kafka, at c9991584, as A6 and the first half of H11.

**How it showed.** A follower of a compacted topic was down for longer than `delete.retention.ms`. A later job read a deleted key and an aborted record. If the producer wrote no more, the job waited for that follower for ever.

**Cause.** The others had compacted the tombstone and the marker away before the follower came back. At each gap in the leader's log, the source [asked all copies](N311-one-copys-gap-is-passed-over.md), and took any record that one had.

**Fix.** The source believes a compacted topic's leader about gaps, as a consumer does, and reads no stand-in. Takt's brokers keep tombstones and markers while any replica is out of sync, so such a follower no longer arises there.

| option | why not |
| --- | --- |
| Take records that most copies have | A stale copy and one that is slow to compact both have the value, and only one has its tombstone. |
| No compaction while a replica is away | The groups' offsets would fill the disk in a long outage. |
| Give the cleaner the time 0 | It would date tombstones to 1970, and drop them under readers once the replica is back. |

**Cost.** On your own brokers, a segment that a compacted topic's leader has lost is passed over. Takt's brokers find that by their lists of gaps. A worker that cannot reach such a leader waits. Each reader that accepts gaps asks for the topic's settings once.

**Later.** A copy that is stale already, or is put back from an image older than `delete.retention.ms`, was still read if it led. Brokers now [compare compacted copies](R4-N187-compacted-copies-are-compared.md).

**Tests.** `FetchesTest.whatACompactedLeaderHasRemovedIsSoughtOnNoFollower`, `ExpiryTest.tombstonesAndMarkersStayUntilEveryReplicaHasThem`.

The independent test of this fix set the leader's clock two days ahead. It dropped a new tombstone, and a job that now read only the leader kept the key. A cleaner therefore also keeps tombstones while its clock is ahead of most brokers'.
