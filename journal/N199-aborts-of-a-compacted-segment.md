# N199: Damage to a compacted segment's aborted transactions hid committed records

**How it showed.** A tester of the fix of [N187](N187-compaction-hides-damage.md) flipped one bit in the `.txnindex` of a segment that Kafka had just compacted. A
consumer got none of the committed records before the abort, and no error. The next compaction deleted them from that copy.

**Cause.** A broker keeps aborted transactions in memory, since their file has no checksum. The cleaner writes a new segment's file past that memory, so it was read at
its first use, however late.

**Fix.** `CleanerGuard` reads it as the segment takes its place. Damage in the moment between the cleaner's write and that read would still be believed.

**Cost.** One more read of a small file for each compacted segment.

**Test.** `GuardsTest.aCompactedSegmentsAbortsAreNotReadFromItsFileLater`.
