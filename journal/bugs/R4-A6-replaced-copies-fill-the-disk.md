# Replaced compacted copies filled a broker's disk

**Found by** the independent test of [the comparison of compacted copies](R4-N187-compacted-copies-are-compared.md), which brought it in.

**How it showed.** A broker returned from an old image with 16 compacted partitions of 10 MB, on a disk of 300 MB. It replaced 12, had no room to compare the other four, and restarted Kafka again and again.

**Cause.** Each replaced copy went whole to `doubted/`, though the new one had nearly all its records. [Compaction](R4-T60-compaction-fills-the-disk.md) can then fill what is left at each start.

**Fix.** `Remainder` walks the old copy beside the new, checked one, and keeps only the records that the new one neither has nor has replaced by a committed record. It keeps all of a dead branch. If that fails, or the topic is not compacted by its own setting any more, the whole files are kept as before. The same broker now replaces all 16, keeps 192 KB in place of 117 MB, and is in sync without a restart.

A comparison also drops one fetched copy before it fetches the next, unless it must compare those two.

| option | why not |
| --- | --- |
| Keep nothing if two others agree | After an accepted loss two copies agree, and the image has the only one of the lost records. |
| Empty `doubted/` when room is short | The same. |
| Keep whole batches | One deleted key in each batch would keep everything. |

**Cost.** A replacement reads both copies twice more, and holds the new one's keys as a comparison does.

**What is left.** A deleted key cannot be told from a lost one, so its records are kept. If most keys were deleted since the image, the disk needs room for those and the new ones.

**Tests.** `CopyComparisonTest.onlyWhatTheNewCopyLacksIsKept` and `allIsKeptOfATopicThatIsNoLongerCompacted`.
