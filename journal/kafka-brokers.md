# Brokers that come back with an old or empty disk

## The problem

Acknowledged input must survive the loss of any one disk, at any moment. `flush.messages=1`, three replicas and
`min.insync.replicas=2` cover one broker failing alone. They do not cover a disk that is lost while all brokers are down,
as after a power cut.

Kafka 4.4 treats a broker that crashed as one whose copies cannot be trusted. When that is every replica, the last leader
leads again, and the others cut their logs down to match it. We tried it: three brokers with Takt's settings, 600
acknowledged records in 6 partitions, all killed, one disk harmed, all started.

| harmed, on broker 0, 1 or 2 | result of the three runs |
| --- | --- |
| the topic's folders deleted | **0, 0 and 600** of the 600 records left |
| the whole folder deleted | the wiped broker died in two runs ("leader ... inconsistent with current leader"); 600 left in the other |

## The options

| option | why not, or why |
| --- | --- |
| A dynamic quorum, in which a wiped voter gets a new identity | Covers empty metadata only: an old disk keeps its identity, and partitions are not covered. Not built. |
| Mark a broker's crash as clean if its disk looks current | A snapshot from a second ago looks current. Not built. |
| Pick each partition's leader through the admin API | Brokers would wait for each other in a cycle, since each lacks some unacknowledged tail. Not built. |
| **Before Kafka starts, copy each log that another broker holds more of** | All copies are then equal, so any election is safe. The metadata log is just one more log. |

The copy is skipped where the others already serve without the broker, which is the usual restart. It moves only the
bytes after the common prefix. `DurabilityTest` keeps all 2,400 records with one disk empty and a second one old.

The price: a broker that restarts while another is down waits for that one, or for the operator's `--without-missing`.
It cannot know otherwise that its own disk is current.

## What failed

Copying the logs was not enough. A wiped broker that had led the metadata quorum was told by the others that it still
did, and Kafka halted. So it now enters an election epoch above any that the others have seen.

## Damage in old segments

Kafka checks a log only from its recovery point on, and so did we. But a log that is taken from another broker loses its
indexes, and Kafka then reads every segment. By `LogLoader`, it cuts an old segment at its damage and keeps the later
ones, which leaves a gap that consumers pass over. We kept our own old segments unread if their last 64 KiB agreed with
the donor's. With one bit flipped in such a segment, the broker at a06466b did not come back within 90 s, in two runs of
two; we did not read why, and saw no loss.

| option | why not, or why |
| --- | --- |
| Check everything at each start | A week of input takes hours to read, with a copy short meanwhile. Not built. |
| Cut the log at old damage, and copy the rest | Needs a restart, moves the whole log, and loses data once each copy is damaged somewhere. Not built. |
| **Write another copy's bytes over the damage** | Replicas hold the same batches byte for byte, so nothing moves, and it works under a running Kafka. |

A patch must be sound, fill the file exactly, and agree with each of our batches that is still whole, since a donor may
hold an uncommitted tail. The fuzz test found a flipped leader epoch that the order of the batches did not show, so
epochs are also held against Kafka's own list of them.

## Missing segments

Kafka takes a gap between two segments for compaction, and a missing first segment for trimming. Worse, a broker that was
behind would take such a log in place of its own, and so drop the last copy.

| option | why not, or why |
| --- | --- |
| Keep a list of the segments | Kafka deletes and merges them by itself, so a crash would leave the list wrong. Not built. |
| Fill any gap for which another copy has batches | An old copy of a compacted topic would bring back keys whose tombstones are gone. Not built. |
| **Fill the gaps of topics that the metadata log shows were never compacted** | There a gap is always a loss. The metadata is read only once a gap is found. |

Finding a gap costs one index entry and at most 128 KiB of batch heads a segment, so it is done at every start. A log's
start comes from Kafka's list of leader epochs, which it trims with the log. That list can lag after a crash, so a gap
before the first segment is filled if possible and never waited for; a job that needs it fails and says so. A running
Kafka would not see a new file, so the patrol only reports.

## Every other file

The outside check deleted `partition.metadata` on one stopped broker, and all three lost the partition. Our comparison
found the copies equal. Then Kafka put the folder aside as stray, led with an empty log, and the followers cut theirs. The
mistake was general: we compared the logs as they lay on disk, and not as Kafka would load them. Reading `LogLoader`
showed more ways. A raised log start deletes segments. A closed segment's transaction index is never checked, and a missing
one means no aborts. After a clean shutdown, no producer snapshot means no open transaction. Our own code formatted over a
folder that lacked `meta.properties`, and could not mend a closed segment that ended within a batch.

| option | why not, or why |
| --- | --- |
| Patch the follower never to cut below its high watermark | Saves two copies, but the partition then stands still, and a leader that hides or shows the wrong records is not noticed. Not built. |
| Any doubt empties the log | Simplest, but a sole broker would lose all for a file of 43 bytes, and a missing transaction index raises no doubt. Kept for what cannot be derived. |
| Delete all indexes at each start | Reads every log at every start. Not built. |
| **Derive the small files; keep checksums of the indexes** | A start reads only the indexes, and the segments closed in the last 10 s. |

A seal would bless an index that was harmed while its segment was open, which can be days. So the indexes are first held
against the batch heads. That check errs toward doubt, which costs one segment's reading at the next start.

A compacted log has honest gaps, but Kafka renames a segment before its indexes. So an index without its segment shows a
loss, and a time index that reaches past the segment's end shows a cut.

With more than three brokers, one that was never given a log could take it first. Its owner then saw three copies and took
none. It now also asks the metadata. This was found by reading, and is tested on files alone.

`FileSweepTest` gives each kind of file a topic, all led by one broker, with committed, aborted and open transactions.
Its first form harmed everything at once, which proved little: a missing recovery point makes Kafka derive all indexes.
All five sweeps of dd3dc6b passed, in one run each with a seed of its own. Before that commit, the two that harm the files
beside the segments failed: one read the wrong records, and in the other the broker was not ready after 90 s.

Still open: a flipped offset in a sealed segment is served until the patrol gets there. A `quorum-state` that names the
wrong leader should halt a broker that restarts alone; we did not try it.

## Moving leaders back

Kafka gave a broker its partitions back within a minute of its return. In one outside check, that put 7 records in the
input twice, 30 s after the last broker fault. librdkafka had a request at both the old and the new leader, got a sequence
error, and sent another partition's unanswered batch again under a new epoch. No broker can recognise that.

Never moving leaders would leave one broker with all of them after two have failed at once. So they move only when one
leads over 85%. The repeat remains possible then, and when a broker is frozen or told to end. The price is that two of
three brokers do the leading after a restart; all three still write everything.

## Not tested

Real power loss was tested only by the outside check. That followers fsync each append too was read in Kafka 4.4's
`UnifiedLog.append`, and seen in a trace of their system calls.
