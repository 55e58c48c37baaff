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

The next three sections describe the design of 0dc1a56, which [one mechanism](#one-mechanism-for-all-damage) has replaced.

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

## Which copy is the best

0dc1a56 took the copy whose last record had the highest epoch. That is Raft's rule, and it needs Raft's leader, who commits nothing
before a record of its own. Kafka's does. So A gets X to C and dies, B leads and appends Y and dies, C leads, A returns, and X is read.
After a restart of all, X had become Y. `DeadBranchTest` does this on real brokers.

We wrote a seeded model of Kafka's replication. After each step it tries each disk as empty, cut short and at every earlier state. It
refuted four rules in turn that we had argued to be right. The model was tuned after the first of them, so that row's rate is lower than it
would be now.

| rule | runs with a loss | why |
| --- | --- | --- |
| The highest last epoch | 367 of 20,000 | As above. |
| A record at each epoch's start, as in Raft | not built | It takes an offset, and the sink counts on offsets being row numbers. |
| Date each disk by its own copy of the metadata | 2 of 40,000 | A broker stores news before it acts on it, and helps the old leader to acknowledge meanwhile. |
| Leaders note their epochs; who is in sync decides first; catching up gives a rank | 4 of 20,000 | Kafka stops trusting a broker that has crashed, so one trusted copy was left, and the rank was on the bad disk. |
| The same, with every start passed off as clean; copies ranked whole | 1 of 30,000 | A copy that loses at a late fork is still a witness at an earlier one. |
| Decided fork by fork | 4 of 100,000 | Only the bad disk showed that its leader had acknowledged anything. Ranking up the winner of each comparison left 3; it is in "Rebuild brokers' logs by one mechanism, and refuse input before disks fill". |
| **Followers note their epochs too** | none of 300,000 | Every acknowledgement is then dated on two disks. |

The notes cost two fsyncs for each partition at a change of leader, on each replica. Their effect on the time of a failover was not measured.
Marking a crash as clean, which the first table turned down, is safe once the copies have been compared. A folder of 0dc1a56 has no notes
at its first start. It gets the right answer with good disks, and with an empty one.

That rule assumed one bad disk, and [a simpler one](#several-bad-disks) has replaced it.

A broker that does not vote hung after it had skipped past the elections as a voter must: nobody follows it into a later epoch. It now starts
with no election at all.

## One mechanism for all damage

0dc1a56 had a class for each kind of harm: one cut a log at damage and deleted the later segments before any donor was known, one wrote
over damage under a running Kafka, one refilled gaps, one replaced whole logs. Damage was still served until the patrol found it.

| option | why not, or why |
| --- | --- |
| Set a log aside at any doubt, and copy the best one whole | The smallest. But the tests have two copies without an old segment and the third behind, and no copy is whole then. It also moves a week of input for one bit. Not built. |
| Read everything at each start, and keep no seals | Hours after a power cut. Not built. |
| **Describe each copy as spans of offsets and epochs, and build a new folder from whoever has each span** | Behind, diverged, damaged and missing are one case. Nothing is changed before the result is checked, or while Kafka runs. |

Damage that is found while Kafka runs costs a restart of Kafka within the process, of about 2 s with small logs. That waits until the others have
shown the missing batches, or a broker could take itself down for good.

This is not less code: the module grew from 3,300 lines to 4,100, with the checks of fetches and the handling of full disks. It has fewer ways to
write to Kafka's folder, which was the danger.

Fetches are checked by a patch, since users' consumers believe a batch's offset, and librdkafka skips checksums by default. We first spared
fresh data by the file's time of change, and a test's own damage made the file look fresh. It is now by the size that Kafka knew two steps of the patrol
ago. The marker patch stays although the sink has no transactions any more, since users' transactional producers write input here.

## Several bad disks

Records could still go in silence. A damaged last write looked like a torn one, so an only broker dropped it, and so did three with the same
damage. A missing oldest segment looked like trimming. Two empty disks were filled from a third that might be behind.

| option | why not, or why |
| --- | --- |
| Stop whenever every trusted copy has a broken end | A power loss can tear the same write on all of them, and must need no operator. A cut between two batches shows nothing. Not built. |
| Note each log's end, and sync the note once a second | Free for appends, but after a power loss the last second is as unclear as before. Not built. |
| Note the end in the log's own folder | A lost folder then looks like a new topic. Not built. |
| **One ledger for the broker, synced after each append** | The two cases differ in every instance. It costs a second sync, in place and without a change of size. |

With one producer that waits for each `acks=all` round of 10 kB a partition, and three brokers on three cores and one virtual disk that other
work shared, three runs in turn gave these p50 and p99 in ms:

| partitions | before | with the ledger |
| --- | --- | --- |
| 1 | 5.8, 13; 6.6, 14; 7.1, 16 | 7.9, 18; 9.7, 23; 8.1, 17 |
| 12 | 20, 52; 24, 55; 18, 47 | 27, 52; 30, 62; 26, 54 |

We had said that with two bad disks, the sides of a fork cannot be told apart. That was a fault of our notes. A follower noted an epoch when it heard of
it, with its dead branch still there, because Kafka's first fetch both finds the fork and counts toward an acknowledgement. Followers now ask for the fork first,
which Kafka still can, and note the epoch once they match. The highest such epoch then decides alone, and the metadata's trust only says who is a
witness to the end. That costs a round trip at a change of leader, which was not timed.

The model found three mistakes in the new rule, all where damage hides the epochs of records, so that two copies only seem to part. A witness that lost
such a fork vouched for a shorter log, and then for a dead branch. Once it vouched for neither, one bad disk stopped the brokers for nothing. Copies now first
learn their lost epochs from each other.

An operator accepts a loss by renaming the file that lists it. An option, as `--without-missing` was, stays in a unit file and accepts the next loss too.

On real brokers, with 5,000 records a second and all killed at once, none of 225,000 was lost through a start on folders of 0dc1a56, a flipped bit in every
copy of every log and of the metadata, and an empty disk beside two damaged ones. Two empty disks stopped all three, and nothing was missing once that was accepted.
So did the same last write damaged on all three: exactly its 10 named offsets were missing afterward, and none was used again.

Two old disks beside one that is behind are exactly what the cluster held at an earlier time. No rule among the brokers can see that.

## Full disks

Brokers hold the same records, so they fill together, and Kafka ends the process at the first failed write.

| option | why not, or why |
| --- | --- |
| A quota set by the coordinator | It only slows producers, cannot tell topics apart, and needs a coordinator. Not built. |
| Each leader looks at its own disk | A follower with a smaller disk dies. Not built. |
| A full follower stops fetching | It stays a voter and a leader on a full disk, and needs two more patches. Not built. |
| **Any serving broker that is short of room refuses input for all; one with none stops Kafka and waits** | One patch, and trimming and deleting still work. The price is that one crowded disk holds all input back until it is given room or fills up. |

On three disks of 600 MB, a producer at full speed was stopped with 60 MB free on each. It finished by itself when the disks grew, and all 700,000
records were there once. Then another program filled the disks to the last byte for 25 s under load. The same three processes served again within 7 s of its files' removal.

That run was lucky. With a job running, one broker's JVM ended: Kafka writes its indexes through memory, their files are sparse, and the first write to a page
found no block. An index now gets its blocks when it is opened, which is 1 MB for each partition. The same run showed that the job stopped at the first level, since its
topic of cuts never expires and so counted as input.

## Moving leaders back

Kafka gave a broker its partitions back within a minute of its return. In one outside check, that put 7 records in the
input twice, 30 s after the last broker fault. librdkafka had a request at both the old and the new leader, got a sequence
error, and sent another partition's unanswered batch again under a new epoch. No broker can recognise that.

Never moving leaders would leave one broker with all of them after two have failed at once. So they move only when one
leads over 85%. The repeat remains possible then, and when a broker is frozen or told to end. The price is that two of
three brokers do the leading after a restart; all three still write everything.

## A producer's first batch

Once, on a badly overloaded machine, `DurabilityTest` timed out with nothing lost. A new producer's first batch had failed and its second was accepted, as Kafka
accepts any sequence from a producer that it does not know. The first was then out of order until its producer gave up. We left that as it is: refusing such a second batch
would also refuse every producer that has expired.

## Not tested

Real power loss was tested only by the outside check. That followers fsync each append too was read in Kafka 4.4's
`UnifiedLog.append`, and seen in a trace of their system calls.
