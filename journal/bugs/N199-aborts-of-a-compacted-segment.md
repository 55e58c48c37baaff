# N199: Damage to a compacted segment's aborted transactions hid committed records

**How it showed.** A tester of the fix of [N187](N187-compaction-hides-damage.md) flipped one bit in the `.txnindex` of a segment that Kafka had just compacted. A
consumer got none of the committed records before the abort, and no error. The next compaction deleted them from that copy.

**Cause.** A broker keeps aborted transactions in memory, since their file has no checksum. The cleaner writes a new segment's file past that memory, so it was read at
its first use, however late.

**Fix.** The cleaner's writes go through that memory too. A first fix read the file as the segment took its place, and so believed damage that came during the compaction.

**Cost.** None.

**Test.** `GuardsTest.aCompactedSegmentsAbortsAreNotReadFromItsFileLater` and `aCompactedSegmentsAbortsAreNotReadBackFromItsFile`.
