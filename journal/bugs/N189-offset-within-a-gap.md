# N189: a batch whose offset had moved into a gap was served

**How it showed.** A tester of the brokers' fixes cleared one bit in the offset of a batch that follows a gap in a compacted topic, on one broker of three. It said 468 for 500. kcat went on from 550, missed 32 records, and got 18 at wrong offsets. Nothing was logged, and a new scan passed the segment.

**Cause.** No checksum covers a batch's offset. `Guards` and `KafkaSegment.hasItsOffset` compared it only with its neighbours', so any offset passed that kept the batch between them. [N185](N185-offset-too-low-served.md) closed only the case of an overlap.

**Fix.** A segment with gaps has a [list of them](../../docs/formats/kafka.md#a-broker) beside it. A batch that has moved overlaps a neighbour or a listed gap, and every fetch, look-up and scan checks both.
The list is taken from the batches as the cleaner or a follower stores them. A segment from a rebuild or an earlier release gets one when it passes its first scan, so a batch that had moved before that is not found.

The list must never condemn a sound log. It says only which offsets are absent, which stays true through any later compaction, and each entry has a checksum. So one that is old, short, damaged or missing
just checks less. Only these could make it wrong:

| event | what keeps the list true |
| --- | --- |
| a compaction | The new list takes its place only after the segment has, and a reader opens the list before the segment. |
| a truncation or a power loss, and then records from another leader | Every append first drops the gaps that end after its first offset. |
| a rebuild | A fetched segment has no list, and a kept one's is cut where the next segment starts. |

Options that were not built: positions and checksums of batches in the seal go stale at each compaction, and two batches can be the same byte for byte. Empty batches in the gaps need no list, but a follower
whose log ends within one could not append it. Kafka's offset index has too few batches, and no checksum.

A review of the same code found that a fetch from the gap at a segment's end passed over a first batch of the next segment whose offset had dropped. The check now covers every segment that a fetch passes.

**Cost.** A new file, with 21 bytes for each gap, which earlier releases ignore. Each fetch asks for its size, and each append twice; if it is there they search it. One producer that awaits each record, with three brokers on three shared cores, had a median of 7.6, 6.8 and 6.8 ms, against 7.4, 6.8 and 7.2 ms
with ef2796fd in turn; its p99 was 24, 22 and 19 ms against 23, 18 and 20 ms. Fetches of compacted topics were not timed.

**Test.** `GuardsTest.aBatchThatHasMovedIntoAGapIsNotServed`, `GapListTest` and `RebuildTest.aBatchThatHasMovedIntoAGapIsTakenFromAnotherCopy`.

**A later fix, for rebuilds.** A rebuild took its list from the disk, so a batch that moved between its write and that scan got a list that vouched for it. A fetched segment with gaps is now compared with a checksum
of what the donors sent, after its list is written. That reads such a segment once more. `RebuildTest.oneThatMovesWhileItIsCopiedFailsTheRebuild` shows it. Damage from before an upgrade is found by [comparing the copies](R4-N187-compacted-copies-are-compared.md).
