# N189: a batch whose offset has moved into a gap is served

**How it showed.** A tester of the brokers' fixes cleared one bit in the offset of a batch that follows a gap in a compacted topic, on one broker of three. It said 468 for 500. kcat went on from 550, missed 32 records, and got 18 at wrong offsets. Nothing was logged, and a new scan passes the segment.

**Cause.** No checksum covers a batch's offset. `Guards` and `KafkaSegment.hasItsOffset` compare it with its neighbours', so any offset passes that keeps the batch between them. [N185](N185-offset-too-low-served.md) closed only the case of an overlap.

**State.** Open. Topics that are not compacted have no such gaps.

**Design of a fix.** Something besides the batch must say where the gaps are.

1. A seal lists its segment's gaps, as the position and offset of each batch that does not follow on the one before it. That is a new version of `seals`; an old file counts as empty and is made anew.
2. The list is taken from the batches as the cleaner or a follower appends them, and stored before the cleaned segment is swapped in. A list made by a later scan would seal damage that came in between.
3. `KafkaSegment.scan` takes the list, and accepts a gap only if it is listed. So the patrol, a start, a donor and the cleaner's check all see the batch as damaged, and the rebuild takes it from another broker.
4. `Guards` does the same for each gap that a fetch or a look-up meets, from a copy in memory.

Kafka's offset index is not enough. It has only one batch in 4 KiB, and no checksum, so a damaged index would condemn a sound batch. A check at the fetch alone is not enough either: the restart that follows would find the segment whole, and could index the wrong offset.

**Test.** `GuardsTest.aBatchThatHasMovedIntoAGapIsNotServed`, expected to fail.
