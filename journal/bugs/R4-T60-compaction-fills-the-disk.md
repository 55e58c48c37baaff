# Compaction filled a broker's disk after a restart

**Found by** an independent test of the brokers, which saw a process end and did not trace it.

**How it showed.** One broker had a compacted topic of 200 MB on a disk of 300 MB, and was restarted. At c9991584 the disk filled, with segments of 128 MB and of 8 MB. With the latter, Kafka restarted 105 times in four minutes. The process did not end in these three runs. By the code it does if a write fails, and room is back before `Broker.halt` looks.

**Cause.** A start forgets how far logs were compacted, so Kafka's cleaner writes them all anew. It deletes the old segments a minute later, and nothing held it to the disk's reserve.

**Fix.** `CleanerRoom` is asked before each of the cleaner's writes.

- It waits for those deletions while its new segments take over half of the room that was left before more producers would be refused.
- It never writes into the last quarter of the reserve. With no deletion to wait for, the cleaning ends, and that log is left alone for a minute. Other logs are cleaned meanwhile, and its records still expire.

A start also empties a half-written segment before it looks for room.

| option | why not |
| --- | --- |
| Delete old segments at once | A fetch that still reads one could end the process. |
| No compaction within the reserve | Compaction is what gives a compacted topic's room back. |
| End the cleaning, and never wait | Each cleaning begins at the log's start, so a long log would never be finished. |
| Count the old segments' bytes, as we first did | A cleaning that drops nearly everything takes no room, and was slowed all the same. |

**Cost.** Compaction writes at most half of that room a minute, or one segment: about 30 MB in the case above. A segment whose remaining records do not fit is not compacted, nor are the later ones. Each try then refuses producers for a moment, 65 ms in that case, and logs a warning.

**Tests.** `CleanerRoomTest`. Its broker runs on a small tmpfs, so that case is skipped where a user cannot make a namespace.
