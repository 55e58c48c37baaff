# N182: on a busy machine, a flipped bit kept its records unreadable for two restarts of Kafka

**How it showed.** With [N180](N180-two-repairs-at-once.md) fixed, the slow test `DurabilityTest.nothingAcknowledgedIsLostWhenOldSegmentsAreDamaged` was run on three cores beside 15 busy loops, which is about
the load under which it had failed. It failed again. The first broker's restart took 14.6 s, and the second broker's segments were not mended within their 10 s. Nothing was lost or served wrong.

**Cause.** The only way to mend a segment was to start Kafka again, and damaged brokers must do that in turn. On three idle cores, the two restarts already used up to 7 s of the 10.

| option | why not, or why |
| --- | --- |
| A longer limit in the test | Readers of a damaged leader wait just as long, and each restart moves all of that broker's leads. Not done. |
| A new file under the segment's name | Kafka keeps the old one open. Not built. |
| **Writing the right bytes into the file** | Replicas store each batch byte for byte, so the others' batches fit the holes exactly, and Kafka's indexes stay right. |

**Fix.** `SegmentRepair` builds the segment in `staging/`, from its own sound pieces and what serving brokers have for the holes. That draft must be sound, and have the size, offsets and epochs
of the segment's seal, which keeps out a batch of a dead branch. Only then are the holes written, under the lock with which Kafka cuts that log, and only if Kafka still knows the segment as before.
Sound bytes are never written, so a crash leaves no more damage than there was. Whatever does not meet these conditions takes the restart, as before.

Beside the same 15 loops, the unchanged test then passed with no restart. The last of its twelve segments was mended 8.4 s after the last broker's start, each taking about a second. That is one run,
and a machine that is slower still would miss the test's limit again. On idle cores, 18 segments of 1 MiB were mended within 0.9 s.

**Cost.** A mend takes a segment's room on disk for a moment, and holds up the log's appends while it writes the holes. The damaged bytes do not go to `doubted/`. A damaged segment is read every 10 s until it is
mended, now also while a broker is down. Takt reaches one more private field of Kafka's, `UnifiedLog.lock`.

**Test.** `SegmentRepairTest`; without the fix, the patrol asks for a restart in `thePatrolMendsAFlippedBitWithoutARestart`. The slow `DurabilityTest.segmentsThatAreDeletedUnderRunningBrokersComeBack` now
covers the restart on real brokers.
