# A wrong compacted copy was served

**Found by** testers of the brokers' fixes ([N187](N187-compaction-hides-damage.md), [N189](N189-offset-within-a-gap.md)) and the independent test of Kafka ([A6](R4-A6-follower-serves-deleted-records.md)).

**How it showed.** One broker's copy of a compacted topic had a wrong value, a missing key or a moved offset from an earlier release. Or it had missed a tombstone or an abort, under an earlier release or as an old image. It passed every check, and consumers got those records once it led.

**Cause.** Brokers compared only the offsets and epochs of their copies. Compacted copies differ in their bytes, since each is compacted at other times.

**Fix.** Before Kafka starts, `CopyComparison` fetches another copy, and `SameContent` walks both from the newest record back. Records at the same offset must be equal. One that a copy lacks must be a marker, a tombstone, aborted or replaced. A wrong copy is rebuilt, and its files go to `doubted/`.

| this copy | is compared | and replaced if |
| --- | --- | --- |
| has lost records to compaction, and no copy has agreed with it yet | until one agrees | two others differ from it and agree with each other |
| ends before records that another has compacted away | always | that one differs. A third copy that agrees is then taken first, since the one that differs may be damaged. |

| option | verdict |
| --- | --- |
| Running brokers exchange digests of their tables | The wrong copy is served meanwhile, and brokers of c9991584 give none, so it would lead during the upgrade. Not built. |
| Refuse fetches until a log is compared | Kafka's coordinators load their own compacted logs as they start, and would meet the refusal. Not built. |
| Always take a compacted log anew from its leader | A damaged leader would spread. Not built. |
| Walk forward | It must hold each open transaction's records, and needs a second pass for tombstones. Not built. |
| **Compare at the start, by the requests that a rebuild uses** | Kept. It needs no new request, and mends a broker before it first serves under this release. |

**Wrong guesses.** We first compared from the log's end after its rebuild. But a rebuild had by then added the others' compacted records to an old image, so two old images kept a deleted key. The end before the rebuild counts.

We also read a donor only up to the end that it had first named. On real brokers, with transactions and a segment a second, it had compacted by later records meanwhile. Sound copies were replaced in 2 of 4 restarts. Its end is now asked for again, after the rest is fetched.

**Cost.** A start asks the other replicas about each compacted partition, and fetches what they have beyond its end. The first start after the upgrade fetches and reads each compacted log once. With a million keys in 100 MB, such starts took 11 to 41 s on three crowded cores. A log that is compared while it has unacknowledged records of a dead branch is replaced whole. Keys take up to a quarter of the heap, and at most 512 MB; beyond 16 million keys a partition is read in several passes. Each partition gets an empty file, which earlier releases ignore.

**What is left.** With two replicas, old damage is only logged, since neither can be preferred. The same goes for three copies that all differ. A disk without room for the fetched copy is not compared, and says so. A damaged record that a later one has replaced, and that both others have dropped, stays until its own compaction.

**Tests.** `CopyComparisonTest` and `SameContentTest`.

**Later.** The independent test of this fix found that an image could still [serve an aborted record](R4-A6-old-image-serves-an-aborted-record.md), and that [replaced copies filled the disk](R4-A6-replaced-copies-fill-the-disk.md).
