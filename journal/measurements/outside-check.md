# The outside check

The simulator runs the code that ships, but on a stand-in for disks, ZooKeeper and Kafka, and its checks were written
with the engine. [`checker/check`](../../checker/README.md) is the second opinion: real clients, real processes, and judges
in another language. This page has its runs, but for [the last before ef2796fd](outside-check-at-ef2796fd.md).

## What it found

| fault | tested by |
| --- | --- |
| After a power loss on every machine, the metastore did not come back: ZooKeeper does not sync its snapshots. | `DataFolderTest`; only runs on machines cut real power |
| A flipped bit in a broker's log lost acknowledged input, once all brokers had crashed. | `DurabilityTest` in `broker` |
| A broker that was cut off from the others could make a job fail for lost input. It was found by reading, and never seen. | `InputSafetyTest` |
| Without one `partition.metadata`, a broker set its log aside, was elected, and the other two cut theirs to nothing: 0 of 4,000 acknowledged records were left. | `TopicIds` in `checker/forms` |
| A closed segment that one broker lacked was passed over in silence: a job took 1,668 of 3,000 records. It had been written down as a limit. | `Segments` in `checker/forms` |
| A reader that retention overtook printed 7 of a batch's 30 rows, and then failed without naming that batch. It showed in two runs of three, until 81fcc7e. | the frozen follower of every run |
| A request with a key was stored twice, when its coordinator was frozen for longer than the brokers remember a producer. | `AppenderTest` |
| On such brokers a frozen publisher wrote 1,140 rows again. They are now refused at submit. | `KafkaSinkTest` |
| A broker's "no room" never reached a producer, since Kafka drops a storage error's message. Ingest hung where it should have answered 429. Both ends had tests, and neither had tried the other. | `RoomTest` in `broker` |
| With every worker's disk gone, a job said for ever that its wait "ends by itself". | `LostCopiesTest` |
| A damaged batch length near 2^31 ended a Kafka reader with the wrong exception, so that it did not try another copy. | `SourceFuzzTest` |
| A gzip file of several members lost the later ones in silence if a header was damaged or cut. Java takes that for the end. | `FilesTest` |
| A running job wrote deltas on a checkpoint that had lost all copies, and trimmed its lineage. The next restart lost its state for good. | `LostCopiesTest`; [the runs on 25 machines](#on-25-machines) |
| Planning the remake of a refit held the coordinator's loop for 5 s, so that each leader in turn lost the lead. | the runs on 25 machines |
| A broadcast table's change with a mangled key length made a lane ask for 11 GB. | `RuntimeFuzzTest` |
| A job's encrypted record that was cut short ended in the JDK's own exception. | `JobCipherTest` |
| A Kafka record's offset was taken unchecked from a batch with a right checksum. | `SourceFuzzTest` |
| A step behind a filter that passes under 1% of the input could throw on every record, and the job ran on. | `ErrorShareTest` |

## What the first release's check excused

It passed, and scripts then broke three promises. It had taken the manual's word: late records could change batches, a broker's
older segments were spared damage, and a broker that refused to start got an empty folder. Now a backfill must equal the live run,
any file may be damaged, and a broker must start without help. Most of the faults above came from aiming at a sentence of the
manual that began with a condition.

A whole run needs more than three cores. On three, a round of faults took 55 s, and we ended a run of ca8de87 after 22 rounds. Its Kafka
job alone was judged, and kept promises 1 to 3 for 3.3 M records. `--short` came from that. Scripts outside the check tried twins under
one-way cuts, a split, new partitions, a broker's full disk and three of four disks lost, and every row was right. Lossy links were
not tried, since that machine's kernel has no `netem`. Of 32 odd files, each gave the clean file's decisions or was refused by name.

## Before the first release, on 18 machines

One run of bce0ac7, with seed 978160, kept all five promises. The machines were virtual, with TLS, Java 25 and a tunnelled
network: 3 metastore members of 1 core, 2 coordinators of 2, 3 brokers of 3, 9 workers of 2, and 6 cores for the clients.
Half a minute of another job warmed them up. The record covers 737 s: 218 s of calm, and then these faults. The side jobs
started after the three faults of the first row.

| fault | what was hit |
| --- | --- |
| killed, frozen and cut off, for 14 s each | one worker at a time |
| links cut outward, inward or both ways, for 6 to 12 s | workers, the leading coordinator, each metastore member and each broker; then a split in halves |
| power loss | one node of each role; every server at once; every server again, with an old disk in each role |
| clocks wrong by 3 to 20 s, from then on | eight nodes, of every role |
| machines destroyed, and empty ones started 147 s later | one of each role at once |
| power loss on every server after the record, with an empty disk in each role | all input and output was then read again |

| promise | result |
| --- | --- |
| 1, exactly once | Kept, for 5.6 M records of the fraud jobs and 2.0 M of the job with timers. 21,145 models equalled the plain loop's to the last bit. 45,462 batches were replayed, and 4 jobs started from exports. |
| 2, in order | Kept, for every reader, live and at the end. |
| 3, no input lost | Kept. Each of 2,343,930 acknowledged records was in the log once, and was answered once. Another 1,190 got an error from their Kafka producer. |
| 4, one leader | Kept, over 9 epochs. A leader that was cut off was replaced after 2.6 to 2.9 s. All 98 confirmed changes of weights were in force. |
| 5, latency and catch-up | Kept, with the figures below. |

| path | p50, p99, p99.9 and worst in ms, over 203 s of calm | catch-up after a worker is killed, frozen, cut off |
| --- | --- | --- |
| to the store, each batch's oldest record | 87, 113, 154, 160 | 0.8, 2.0, 1.4 s |
| Kafka to Kafka, from the producer's schedule | 175, 263, 302, 398 | 1.3, 1.5, 4.5 s |

The other faults have no promised time, and cost more. Readers got no new batch for up to 8 s when a broker's links were cut,
and 10 s in the split. After the first power loss on every server, output stood nearly still for 29 s. After the second,
the Kafka job gave nothing new for 42 s; the four machines were destroyed 30 s into that wait.

This run had no full or hung disks, no lossy links, and no leader whose clock was behind. Its loads are small, its faults
were not aimed at the worst moment, and the speed of such machines varies from run to run. [Performance](../../docs/performance.md)
has the figures at full size.

## Before the first release, on one machine

`checker/check --calm 200 --seed 781948` at bce0ac7 kept all five promises. All nodes and clients shared 22 cores and a disk, on
Java 17. It made 33 rounds of faults on every role: kills, freezes, old and empty disks, damaged and missing files, failing
writes and a retired worker. The jobs took 8.8 M records.

| path | p50, p99, p99.9 and worst in ms, over 185 s of calm | catch-up after a worker is killed, frozen |
| --- | --- | --- |
| to the store, each batch's oldest record | 113, 129, 191, 203 | no batch late, 1.0 s |
| Kafka to Kafka | 104, 160, 189, 248 | no batch late, 1.0 s |

A cluster that 16769ce began and f712c73 took over (`--made-by`) kept promises 1 to 4 through 34 rounds.

## Earlier runs

Up to 624b7ed it ran only the two fraud jobs, with one producer. Latency was taken over 16 to 69 s.

| run | commit | promises 1 to 4 | p99 in ms: Kafka, store | catch-up |
| --- | --- | --- | --- | --- |
| one shared machine | 204aad1 | kept | 187, 133 | 1.6 s at most |
| the same, beside a build and a benchmark | 624b7ed | kept | 1,029, 167 | 6.4 s at most |
| 20 machines | c40c95d | kept, but the metastore needed a repair by hand | 315, 139 | 1.5 to 5.9 s |
| 19 machines, three power losses on all | 624b7ed | kept | [483](../decisions/kafka-publishing.md#why-a-small-load-can-be-slow), 126 | not measured |
| one machine at a load average of 45 to 155, without side jobs | 9c3dd28 | kept | 4,280, 8,244 | 1.4 to 15 s |
| the same load, begun by a06466b | 9c3dd28 | kept; see the wrong alarms below | 28,612, not measured | 16 and 36 s |
| one machine, at a load of 35 or more while latency was taken | be9f0e2 | kept | 625, 189 over 185 s | 1.2 s at most |
| the same, at a load of about 60 | 9599f80 | kept, but for three repeats; see below | 983, 236 over 187 s | Kafka 14 s, store 1.4 s |
| 12 nodes with TLS, a third job and all clients on 8 cores, with a shared disk | 9c3dd28 | kept | 14,989, 11,102 | not measured |
| 20 machines, with full disks, three machines destroyed and four power losses on all | 9599f80 | kept | [718](#kafkas-latency-on-20-machines), 184 over 203 s | Kafka 14 s, store 3.0 s |
| one machine, begun by a06466b | be9f0e2 | kept | | |
| one machine, seed 465542 | 16769ce | 7 repeats; see [the producer](#the-producer) | 218, 170 over 25 s | 1.3 s at most |
| the first with damaged files, at a load of 60 to 110 on 32 cores | 16769ce | kept, but for a wrong alarm | 519, 179 over 26 s | Kafka 13 s, store 1.2 s |
| 18 nodes in network namespaces, with TLS, partitions and wrong clocks, at that load | f712c73 | kept | 486, 281 over 16 s | Kafka 14 s, store 2.3 s |
| one machine at that load, begun by 16769ce | f712c73 | kept | 1,560 over 26 s, not measured | Kafka 14 s |

Three runs before 204aad1 had 516 ms to 6.3 s for Kafka. A run on 1b00f81 was ended halfway, unjudged, since the code had
changed. A saturated machine says nothing of latency, but it is a good storm: workers are given up that nobody touched.

## Kafka's latency on 20 machines

The run on 9599f80 had 7.4 M records, and a fifth job at 200,000 a second, whose 148 M gave the digests of a run without
faults. It missed promise 5 from Kafka to Kafka. Catch-up counted as missed because some records took over 400 ms with no
fault at all; latency was back under the calm run's worst of 1,095 ms 1.9 to 3.7 s after each fault. Here is the miss, split
up, as p50 and p99 in ms:

| part | all 203 s | each 30 s from second 30 to 180 |
| --- | --- | --- |
| due until acknowledged, one in flight | 165, 243 | |
| due until acknowledged, five in flight | 35, 113 | |
| due until Takt's commit | 217, 362 | about 214, 345 |
| that commit until the consumer has the row | 71, 413 | about 70, 99 to 129 |
| all of it, one in flight | 323, 746 | |
| all of it, five in flight | 202, 631 | |
| all of it, both | 292, 718 | about 286, 415 to 429 |

The producer with one in flight costs 120 ms that are not Takt's, but the other misses too. Its tail comes from publishing,
which was slow in the first 30 s, and again from about second 200 to 240; there the commit-to-consumer median was 284 ms. The
cause of that second stretch is not known. It began before the first fault, at second 218. The side jobs start at the end of
the calm, and later runs slowed there too. The 120 ms turned out to be [the brokers' to
fix](../decisions/kafka-publishing.md#the-miss-on-virtual-machines), like most of the rest.

On bce0ac7, the p99 was 263 ms. Besides the fixes, that run had no fifth job, warmed the cluster up first, and started its
side jobs only after the first faults, so the two are not a like-for-like pair.

## The producer

With five requests in flight, librdkafka 2.0 once wrote 81 records twice: it had raised its epoch, and sent again all that
was unanswered. It also gave up twice after all brokers had crashed.

| option | what it shows |
| --- | --- |
| one request in flight; any repeat is a breach | The judge is as strict, but the load is weaker: a new leader never has to recognise several unanswered batches. It is also slow. On a saturated machine its queue refused 291,315 records, while one with five, at half the rate, refused none. |
| five; any repeat is a breach | It blames Takt for what the library does. |
| five; repeats are ignored | It would miss a broker that forgot its producers. |
| **both producers; a repeat is excused only if the one with five took a new epoch while the record was unanswered** | Chosen. |

We had believed that one request in flight rules repeats out. On 16769ce, seed 465542, that producer wrote 7 records twice,
and the run failed. The brokers had moved leaders back on their own, so the library had one request at the old leader and
one at the new. A gap in one partition's sequence made it raise its epoch for all, and send another partition's stored batch
again. That matches [librdkafka's issue 4953](https://github.com/confluentinc/librdkafka/issues/4953). The judge still calls it
a breach, and ae60885 moves live leaders seldom. A client for each partition should avoid it, but would also lower the
latency that is measured.

## Judges for the side jobs

- **Timers** have a plain loop. **Windows** do not, since the watermark's rules would have had to be written again. Each
  record must be counted once or be late once, and each batch's digest must equal that of a run without faults. A
  watermark that is wrong in the same way in both runs would pass.
- **The refit's** loop uses Python's `exp`, which need not equal `StrictMath`'s, so it allows 2^-24 and counts the exact
  models. So far all were exact.
- **The tally's** loop takes each batch's version from its rows, since an upgrade does not say at which batch it took effect.
  `takt replay` names each batch's revision, and the two must rise together.
- **Damage** in a run hits half of a node's files, and the forms damage a broker's one kind at a time. Our first such test
  passed for a wrong reason: its `cluster up` lacked an option, and it took that for the broker's refusal. A later one, after
  a crash of all, passed on the faulty build too. So each broker now gets the fault in turn.
- **A full disk** is a limit of 0 on file size, which needs no root. It also fails writes that a full disk would take.

## Wrong alarms

The first run with side jobs reported three breaches, all the checker's own. Two took a job's first revision for 1; it is 0.
One wanted a takeover from a coordinator that could not write. It keeps only its log on disk, and rightly went on leading.
The judge now wants some coordinator to lead during that fault; a second reader found the rule sound, and noted that it
would not see a leader that claims to lead and plans nothing.

The run on 9599f80 broke promise 3 as judged: three records of the producer with five in flight were in the log twice.
A broker's segment showed the first copies under producer epoch 1 and the second under epoch 2, across a change of leader.
So the library had sent them again, which is the excused case. The checker had watched the statistic `epoch_cnt`, which
did not report it; it now watches the id and the epoch themselves. That fix has not yet met a real change of epoch.

One run called 13 records lost that librdkafka had acknowledged with the offset -1001, which stands for none. All were in
the log once. Such a record must now be in its partition.

With the coordinators' clocks 5 s ahead, 232,791 records were "before their turn". Ingest had stamped its records by that
clock, and the job had ignored those timestamps, as documented. After a wrong clock the judge now takes either reading of them.

On bce0ac7, two metastore members logged ZooKeeper's "First digest mismatch" as they rejoined. Each time it was for a write
made 135 ms before, while the member was catching up, as in [the earlier case](../decisions/libraries.md). Each later restarted from its
own disk, and logged no mismatch. So we take it for writes applied over a snapshot that already held them; the trees
themselves were not compared.

Until 7531c2a, `--busy-machine` printed "kept" above a list of misses.

## A cluster that 0dc1a56 began

The run of 8c191e2 with `--made-by` reported 19 breaches of promise 1, all in the side jobs. Both causes were in the judges.

| breaches | cause | the judge now |
| --- | --- | --- |
| 3, of revisions | A job of 0dc1a56 upgrades itself once. | Each job may have one revision more. The tally may keep its version only in the first revision after the earlier build's. |
| 16, of batches 1, 2, 4 to 8 and 10 of the job with timers, in the store and in Kafka | 0dc1a56 had a watermark from its first batch, and today's waits a second. The run without faults was today's. | A batch must equal the run without faults of the build that made its revision. |

A run without faults by 0dc1a56 gave the recorded digests of all 535 batches that had its rules, and today's gave those of the other 2,275.
So the same record, judged again with that run added, keeps promises 1 to 4. The extra revision is allowed even if the earlier build has today's rules.

## After the first release, on one machine

All had `--short`, on a machine that other builds shared. Promise 5 is Kafka to Kafka, over 5 to 34 s of calm.

| run | commit, seed | cores | promises 1 to 4 | p99 |
| --- | --- | --- | --- | --- |
| `--twin on` | 5c50446, 305147 | 10 | kept | 980 ms |
| `--twin off` | 03b693b, 140290 | 7 | kept | 302 ms |
| `--twin on --stock-kafka` | c0da8b1, 82248 | 3 | kept | 3.2 s |
| at half the rates, twice | b5ac3c1a, 482275 | 3 | Not judged. The cores were full of compilers. `takt status` took over 60 s in the first, and we ended the second. | |
| `--made-by` | 326966cd, 993342 | 9 | kept, but for a wrong alarm: the frozen reader was hung up on when the checker's shell ended | 1,053 ms, on 0dc1a56 |
| `--twin on` | 74d49cce, 212618 | 9 | kept | 5.0 s |
| `--twin off --stock-kafka` | 325635be, 180992 | 16 | kept | 1,462 ms |
| `--made-by` | a64f4e2e, 993342 | 16 | kept | 628 ms, on 0dc1a56 |
| `--twin off` | 95b4dd8f, 224042 | 16 | kept | 260 ms |

All 28 forms passed on 74d49cce, and the 4 of the last release on 325635be. On full cores, `takt status` sometimes said that the metastore had no majority while no node was down.

## On 25 machines

The machines were virtual, with TLS, Java 25 and a tunnelled network: 3 metastore members and 2 coordinators of 2 cores, 8 brokers of 6,
10 workers of 4, and two clients of 8. Beside the check's own jobs, with `--twin on --seed 4711`, `takt load` sent 520,000 records a second for
370 s. Two fraud jobs read that topic: one with twins and a Kafka sink, and one without, into the store.

| second of the plan | fault |
| --- | --- |
| 15, 37 | One worker loses power; another cannot send. Each lasts 14 s. |
| 72 | Every server loses 2% of its packets, for 15 s. |
| 95, 113 | One node of each role cannot send, and then one of each cannot receive, for 9 s. |
| 132 | One node of each role loses power. |
| 162, 166 | The leading coordinator, the metastore's leader and a broker are killed, and then their successors and another broker. |
| 197 | One disk of each role is full for 12 s. |
| 232 | Four of the ten workers come back with empty disks. |
| 272 | Every server loses power. |

### The run of 326966cd

No answer was wrong, and no acknowledged record was lost. The last two faults showed six faults in making lost blocks again:

| fault | effect |
| --- | --- |
| A job that ran on did not replace a checkpoint that had lost all copies. | The job with `--retain 10s` had its state in memory for 40 s, and lost it for good at the power loss. |
| The coordinator planned a replay of 163,000 iterations on its loop. | Epochs 5 to 13 came in 105 s, and each new leader began the remakes anew. We deleted the refit to end that. |
| The heavy job was made again on 2 of 10 workers. | |
| It was made again twice, since a worker was left out before the new checkpoint counted. | With the last two, its readers waited 217 s. |
| A replay across upgrades ran today's code. | The tally was called not deterministic. |
| A job on one worker had put rows into its manifest. | One batch of the job with two sources could not have been made again. No reader needed it. |

We replaced the two stuck jobs by hand so that the rest could be judged, and their part of the record failed.

The judge also called 89 rows and markers early; those that we read, by 29 ms at most. It compared the timestamps of different workers, whose clocks were
31 ms apart. It now allows the measured spread, which is 0 on one machine.

### The run of 95b4dd8f

It had the same load, seed and faults, after the fixes, and kept all five promises with no help. [Guarantees](outside-check-at-ef2796fd.md#on-25-machines)
has its figures. The workers' clocks were 18 ms apart. The leader kept the lead while state was made again, the heavy job was rebuilt on 9 workers,
and the refit replayed 581,000 iterations in 4 minutes. Which blocks lose all copies is chance, and we did not establish that the job with
`--retain 10s` was hit again.

Two jobs on one topic often log that another reader has cut a batch first, and run it again. It changed no answer, and we did not measure its cost.

## Tests that were changed with the code

We read each changed assertion between 83cc273 and 74d49cce. Two tests had become weaker, and were mended:

- `RebuildTest` accepted any loss, so it no longer saw a broker that stops though its log can be mended.
- The simulator's user took back every stop that lasted a second, so a stop that hung could not fail a seed.

The fuzz tests pass 20,000 rounds with seed 3. Snappy is left out behind a right checksum: its library took 335 MB for a batch of 80 bytes.

## The drills

`checker/check` passed on ef2796fd, in which dozens of faults were found afterwards. It strikes nodes, and those faults lay in
operations: where a job begins, what an upgrade or an export means, a folder that is the wrong one. `checker/drills` has them.

| option | why, or why not |
| --- | --- |
| more side jobs in the one storm | A wrong folder or an aimed loss ends a faulty build's whole run, and hides all else. Races need one fault at one moment. |
| a cluster for each drill | Its start costs more than most drills. |
| **scenes: drills share a cluster until one fails** | Chosen. One small job with a plain loop serves nearly all, and its options stand for versions of its code. |

Three scenes at once on 4 cores, with batches of 100 ms, made a `stop` take 40 s. The drills now have batches of 500 ms, so they say
nothing about latency. A record that is in the log twice is no longer excused by its producer's new epoch, since the promise has no such exception.

### The drills' own mistakes

| what happened | the drill now |
| --- | --- |
| `start_latest` and `read_a_range` passed on ef2796fd: they ended before the job had an older checkpoint, and so before its first release. | waits for five checkpoints |
| `lost_cuts` and `no_cuts` had no late record, since the job was further behind than the producer lingered. | holds records until their batch has closed |
| `reused_name` passed on ef2796fd: it stalled any of the leader's connections. | stalls the busiest |
| `passwords` passed on ef2796fd: Kafka did not quote that piece of the password. | puts an `@` after it |
| `short_list_of_brokers` got no acknowledgement, since its producer began at the lone broker. | begins at the others |
| `code_that_hangs` and `code_that_hoards` took a job that was stopping for its upgrade as ended. Their rows were exact. | waits on |
| `unfit_values` asked for twins on files, and `take_over` gave no `--sink`. Both were rightly refused. | does neither |
| `new_secret` went on producing with the old certificates, and blamed the job for having no input. | reconnects |
| `sink_loses_old_rows` waited for `kcat -e`, which never ends on a partition that is all gap. | reads after the refill |
| `topic_made_anew` once found its deleted topic there again. We think that its own idle producer had it created, and did not prove that. | forbids the producer to create topics |

### Runs

All had 4 cores of a machine at a load of 40 to 170, and no optimising compiler. **Their times are only hints.** No run was repeated
to get a pass: a drill ran again only on a later commit, or after a change in the table above.

| run | commit | seed | twins | result |
| --- | --- | --- | --- | --- |
| drills `ingest`, `leaders` | ef2796fd | 1001 | off | 5 broken, 4 kept |
| 12 scenes, three at once | ef2796fd | 1002 | off | Ended unjudged: the cores were overloaded. |
| the same and two drills, ended early | ef2796fd | 1003 | off | 17 broken, 11 kept, 2 without a verdict; one more breach was a wrong alarm |
| 8 drills, five of them mended | ef2796fd | 723734 | off | 7 broken, 1 kept |
| 6 scenes | 32122048 | 111519 | on | 11 kept, P55 broken as known, 3 wrong alarms, 1 without a verdict |
| 9 scenes | aa979a28 | 593869 | on | 31 kept, P23 broken as known, 1 wrong alarm, 1 without a verdict |
| `check --short --made-by` ef2796fd | df06974d | 885193 | off | Goals 1 to 4 kept, for 2.0 M records in 14 rounds. Goal 5 was timed on ef2796fd, and missed. |
| **all 53 drills** | 65922ebd | 561920 | off | 50 kept; P19, P23 and P55 broken as known |
| `check --short --stock-kafka` | 65922ebd | 487387 | on | Goals 1 to 4 kept, for 2.1 M records in 13 rounds. Goal 5 missed from Kafka to Kafka. |
| `forms -k Release`, from 0dc1a56 and ef2796fd | 65922ebd | | | All 8 pass. |
| 4 drills of sinks and links, on unchanged Kafka | 65922ebd | 9036 | on | all kept |
| a second check, without TLS | 65922ebd | 478980 | on | No verdict: the brokers never served. See below. |
| the same with TLS, at 3,000 a second and with only 3 rounds | cb9ca4ca | 838018 | on | It holds, for 0.9 M records. p99 was 1.3 s, and one round's backlog lasted 81 s. |
| `ingest` and three drills of `topics` | cb9ca4ca | 772709 | on | 7 kept; `topic_made_anew` had no verdict, and was kept once mended |

Both runs of `check` had rates of 600 and 1,500 a second, about a third of the default. The run with twins had a p99 of 10 s from Kafka to
Kafka over 12 s of calm, and caught up in 15 s; to the store it had 398 ms and 2.2 s. Its starved brokers took up to 1 s to acknowledge, and the
job with three shards needed 457 s to stop, waiting for its sink. In the run with `--made-by`, 17 commands to the refit failed. A run that passes
keeps no record, so we do not know why; a stop is tried again every second while the cluster is down.

On ef2796fd the drills caught L1 to L6, L10, L12, L14, W1, W3 to W5, W7, W10, W11, W15, C3, C10, G1 and G2. `read_a_range` and
`export_after_file` did not catch their cases of L2 and W3, so their passes say little. `foreign_keys`, `new_secret`,
`empty_metastore_at_upgrade` and `rivals_from_one_export` were not run there, nor were most drills of limits.

### What is still broken

| promise | how |
| --- | --- |
| P19 | A sink's lost rows do not come again once they are past `--retain`. The sink waits and names them, and goes on exact after `accept_loss`. |
| P23 | A request that is sent again without a key is stored again. |
| P55 | ef2796fd and this build share no protocol, so all nodes must stop at once. The refused node says so. |
| P8, P9 | They were missed, on cores too crowded for a verdict. P46 and P47 have none either. |
| none | [Since fixed](../bugs/G2-brokers-open-to-other-users.md): brokers without TLS, on loopback addresses in separate network namespaces, never serve, and log only `Not serving yet: java.io.EOFException`. On ef2796fd they served. By reading, the new check of a peer's user cannot see into another namespace. |

## On the code of 5cea559d

| run | seed | result |
| --- | --- | --- |
| `check --short --twin on` | 819123220 | Ended without a verdict, since the refit stood still: [N6](../bugs/N6-batch-fell.md). |
| 32 drills | 819123220 | 29 kept; P19 and P23 broken as known. `rivals_from_one_export` failed: it seems to pick its winner before the other job has been failed. Its sink had no row twice. |
| a second check, without TLS, with twins | 478980 | It holds, for 6.6 M records in 13 rounds. |

## From 79db18f6 to 40a92430

The machine's load was 60 to 380 on 32 cores, and several runs shared their cores. **Every run of `check` missed goal 5, and its times say little.**
All but the first had no optimising compiler. The last two had rates of 600 and 1,500 a second.

| run of `check` | commit | seed | goals 1 to 4 | p99, Kafka to Kafka |
| --- | --- | --- | --- | --- |
| `--short --twin on`, which had shown [N6](../bugs/N6-batch-fell.md) | 79db18f6 | 819123220 | Kept, for 7.5 M records in 13 rounds. Which files go depends on timing, and they were not N6's. | 7.0 s |
| full length, `--twin off` | 9ec41efa | 530871 | Kept, for 14.1 M records in 35 rounds. | 5.0 s |
| `--short --made-by` ef2796fd | 40a92430 | 148226 | Kept, for 2.0 M records in 14 rounds. | 1.8 s, on ef2796fd |
| `--short --stock-kafka --twin on` | 40a92430 | 907351 | One wrong alarm, below. Otherwise kept, for 2.3 M records in 13 rounds. | 2.3 s |

From Kafka to Kafka, all four were still late when the 14 s of a worker's outage ended. With `--made-by`, the store's times are void: its reader starts again at the change of build.

| drills | commit | seed | twins | result |
| --- | --- | --- | --- | --- |
| `read_a_range`, as it was | ef2796fd | 40117 | off | Kept, wrongly. |
| `read_a_range` and `export_after_file`, mended | ef2796fd | 40117 | off | Both broken, by L2 and W3. |
| `access`, as first written | 79db18f6 | 660413 | on | 1 kept, 2 wrong alarms |
| all but the last two scenes | 9ec41efa | 275904 | on | 47 kept; P19 and P23 broken as known; 3 broken and 3 without a verdict, below. P46 and P47 were missed. |
| those 3 without a verdict | 9ec41efa | 275904 | on | All broken, since the brokers stood still; below. |
| the same 3, on freer cores | 40a92430 | 275904 | on | all kept |
| `aimed_disks`, and `sink_loses_its_end` once mended | 40a92430 | 275904 | on | both kept |
| the 3 that begin on ef2796fd | 40a92430 | 275904 | on | 1 kept; P55 broken as known. ef2796fd refused the submit of `take_over` while its brokers started; a second run was kept. |
| `pauses`, alone on 6 cores, with times that bind | 40a92430 | 275904 | on | P47 kept: 360 ms at worst, against 284 ms in calm. P46 kept: 285 ms. |

Two older reproductions hold on 40a92430: a keyed request through two frozen brokers, and three unchanged brokers that die together three times.
The first met no 503. The second aims at a transaction's commit, which a sink no longer has, and twice saw few rows in the 45 s after a restart.
A first try of the former was ended, since its client does not follow a change of leader.

### What failed

| where | what happened |
| --- | --- |
| `dropped_state` | **P25 is broken, as [E7](../bugs/E7-librdkafka-repeats.md) admits:** 10,017 records were stored twice. One partition stored nothing for 6 minutes, so librdkafka's records timed out and it took 78 epochs. The stall fits [a race in librdkafka](../bugs/E7-librdkafka-repeats.md#a-stall-that-leads-to-it). The job's rows are exact for the log as it is. |
| 3 drills of `changes` | Their submits failed while the starved brokers did not answer. |
| the same again | **P44 was missed.** After one broker's kill, the starved brokers' quorum went through 53 epochs in two minutes and all three turned clients away. Each made about 2,400 failed connections for replication meanwhile. Those connections are [N58](../bugs/N58-fetchers-without-a-quorum.md). |
| `aimed_disks` | A read did not end in 180 s while its output was made again, and starved workers were called down. That is a miss of P29 or P43, which we put down to the load. |
| the refit, with `--made-by` | 17 stops were refused by name, since the job was upgrading itself. That is probably what failed on df06974d too. It lasted 9.5 minutes: replaying 10,416 iterations on 5 workers took 146 s, and each fault began it anew. Before, the job made 8,600 in 4 s. |

### The checker's own mistakes

| what happened | now |
| --- | --- |
| `read_a_range` missed L2: its job ended before it had an older checkpoint, and so released nothing. | A refit runs on over the same range. A drill without its five checkpoints has no verdict. |
| `export_after_file` missed W3. It did not make sure of rows between the export's checkpoint and the new file. | It does. |
| `rivals_from_one_export` took the first running job as the winner. The loser commits to the store until its publisher fails: 11,000 records in one run. The folder of the first failure is gone, so this cause is inferred. | It waits until one job is left, and fails if both go on. |
| `sink_loses_its_end` cut a partition that was still empty, and blamed the brokers for naming no loss. | It waits for rows. |
| The tally's first upgrade failed while all nodes were down. The code without fields was then rightly accepted, and the judge missed a higher version. | A revision that was confirmed for that code may keep version 0. |
| The election port hangs up on a silent peer after 2 s, which `access` took for a refusal. It also expected the word TLS in a refusal that names certificates. | A refusal is an alert or a reset. |

`request_without_a_key` got 429 both times, so it did not try a request that has begun to store, which is what P24 is about.

## From f0fb61d7 to 5076e017

| run | commit | seed | result |
| --- | --- | --- | --- |
| `check --short --twin on --busy-machine` | f0fb61d7 | 586976 | All five goals kept, for 3.8 M records in 13 rounds. From Kafka to Kafka p99 was 191 ms, and no batch was late across a worker's kill or freeze. |
| all drills, twins off, at a load of up to 170 | 3a13490c | 106801 | 54 kept; P19, P23 and P55 broken as known. **P47 was missed:** a batch took 508 ms across an upgrade, and 498 ms before it. |
| `pauses`, twins on, at a load of 4 | 5076e017 | 796370 | Both kept: 306 ms at worst. |
| the 104 scripts that reproduce ef2796fd's bugs | f0fb61d7 | | 100 hold. Those of E4 and W15 are broken, as known. Two had no verdict, since starved brokers did not answer their submits; both hold on 3a13490c. |
| the 9 untimed fault scripts and 14 inputs that broke 0dc1a56 | 3a13490c | | All hold. |

The scene `changes` was also run once on three starved cores, and showed [N9](../bugs/N9-starved-workers.md).

## From 2df0ef13 to 3db0fe1a

Testers who had not written the code each took a part, with harnesses and checkers of their own, and others then tried to break each fix. Each bug's file says who found it.
The machine was crowded throughout, so these runs do not judge P8. [The cost of the fixes](cost-of-the-fixes.md) has times from a quiet one.

| run | commit | seed | result |
| --- | --- | --- | --- |
| `check`, and `check --short`, with twins | 2df0ef13 | 7100101, 7100808 | Ended without a verdict, since they were too slow on starved cores. |
| `check --short --made-by` ef2796fd | 2df0ef13 | 7100707 | **Failed:** a broker was not ready after 129 s, which is [N137](../bugs/N137-slow-connections-to-the-controller.md). |
| three storms with a second checker, one on unchanged Kafka | 2df0ef13 | 7100303, 7100606, 7101212 | Kept. The first had three alarms from mistakes in its harness. |
| 19 partial cuts | 2df0ef13 | 7100404 | **Three stalled ingest:** [N121](../bugs/N121-ingest-out-of-reach.md). |
| 33 drills | 2df0ef13 | 7100202 to 7101111 | 30 kept; P19, P23 and P55 broken as known. **P47 was missed,** with 411 and 474 ms. |
| `check --short --twin on --busy-machine` | b8eb0465 | 8440101 | Goals 1 to 4 kept, in 13 rounds. **Goal 5 missed** on nine saturated cores: p99 was 1.6 s from Kafka to Kafka, and 2.5 s to the store. Catch-up took at most 3.2 s. |
| 28 drills, with the take-over from ef2796fd | b8eb0465 | 8440303, 8440404 | 27 kept; P19 broken as known. |
| a storm with the second checker | b8eb0465 | 8440606 | Kept, in 15 rounds. |
| one broker out of Takt's reach | b8eb0465 | | **P45 broken:** the rest of N121, and [N147](../bugs/N147-new-topic-out-of-reach.md). |
| 10,000 seeds of the simulator | b8eb0465 | from 9300000 | **One failed:** [N144](../bugs/N144-slow-answer-put-clocks-ahead.md). |
| 10,000 more | 3db0fe1a | from 9500000 | All passed. |
| the brokers' slow tests, at a load of up to 195 | 480320f8 | | **`nothingAcknowledgedIsLostWhenOldSegmentsAreDamaged` failed:** two damaged brokers restarted together and left no quorum, so a segment was not mended within its 10 s. The causes are [N180](../bugs/N180-two-repairs-at-once.md) and [N182](../bugs/N182-a-restart-for-a-flipped-bit.md). The others of `DurabilityTest` and `DeadBranchTest` passed, and `FileSweepTest` was ended after 12 minutes. |

## From 318db575 on

Four testers took the promises, the core, the connectors and the operator's tools, and found 16 bugs. Others then tried to break each fix. The machine was crowded again, unless a row says otherwise.

| run | commit | seed | result |
| --- | --- | --- | --- |
| `check --short --stock-kafka`, with twins | 318db575 | 231425 | Goals 1 to 4 kept. **Goal 5 missed,** with brokers that logged at DEBUG by the tester's mistake. |
| 15 scenes of drills | 318db575 | 610937, 610939 | Kept, but for P19, P23 and P55, which are broken as known. `reach` on unchanged Kafka was stopped at its start. |
| two storms with a second checker, one on unchanged Kafka | 318db575 | 771203, 905517 | Kept. |
| aimed drills | 318db575 | 448121, 448122 | E8, E10, E17, E18 and N121 shown as known. **P30 broken:** [N198](../bugs/N198-http-reads-without-a-metastore.md). |
| timed faults and `retire`, on unchanged Kafka | 318db575 | 518733 | **p99 37 s, catch-up 50 s,** with a fifth of the CPU kept back. The script failed before it judged the answers. |
| a third checker, without twins and with | 318db575 | 362981, 362982 | All 5.5 million answers right in the first; the second ended before its judge. **P8 and P9 missed:** the sink was over a minute behind. |
| its round with an old broker's disk, alone | e1c5d8bf | 362981 | **Missed again.** The sink had fallen behind before the fault, while commits caught up. |
| that round on a quiet machine of 32 cores, three times each | ef2796fd, 32d6f0e8 | 362981 | All kept. The calm p99 was 200 to 220 ms on both. The longest stall was 3.3 to 3.8 s on ef2796fd, and 2.3 to 2.4 s afterwards. |
| the third checker with 75 s of faults, on the quiet machine | 2e76cb5c | 730101 to 730103 | Two kept, with a calm p99 of 220 and 230 ms. **The third broke P41:** no answer for 36 s while nodes were frozen for 35 s. That fits [W16](../bugs/W16-faults-move-records.md)'s wait, but its record was not examined. |
| the scripts for 0dc1a56's faults and inputs | e57e4073 | | 20 of 23 held. **A flipped offset and lost output missed their time limits,** and the worker without brokers gave no verdict. The first two then held three times each on the quiet machine, at 2e76cb5c, and the third once the load had fallen. |
| 10,000 seeds of the simulator | 2e76cb5c | from 9800000 | **Two missed their catch-up:** [G6](../bugs/G6-catch-up.md). |
| the reproductions of ef2796fd's bugs | e57e4073 | | E4's and W15's are broken as known. **One of C4's missed its limit,** with a stop of 30 s and every row; once the load had fallen it took 16 s. The others held. |

## From 653a308b on

Four testers took the promises, the core, the connectors and the operator's tools, and five more tried to break the fixes. The machine was crowded throughout.

| run | commit | seed | result |
| --- | --- | --- | --- |
| the third checker, with twins | 653a308b | 730103 | Kept. The earlier breach with this seed did not repeat; the seed does not fix who leads. |
| the same, in 16 rounds | 653a308b | 840203 | All 8.9 million rows right. **P41 failed:** the checker's consumer got nothing for 33 s while the sink paused for 7 s at most, which fits [C19](../bugs/C19-stall-of-29-seconds.md). **P17 failed** by the rows' timestamps, though the consumer got them in order; that was not traced. Calm p99 490 ms. |
| `check --short --stock-kafka`, without twins | 653a308b | 840202 | Goals 1 to 4 kept. **Goal 5 missed:** p99 456 ms. |
| 22 drills, with the take-over from ef2796fd | 653a308b | 840205, 840207, 840211 | Kept. |
| aimed cuts and freezes | 653a308b | 840201, 840204, 840208 to 840210 | **Broken:** N234, N241, N244 and N245. |
| the reproductions of ef2796fd's bugs | 5fee98b4 | | 102 of 104. The others are E4's and W15's, as known. |
| the brokers' slow tests | 1a9b395c | | Passed. |
| 10,000 seeds of the simulator | b5d539a1 | from 9900000 | All passed. |
| 36 drills | b5d539a1 | 951301, 951302 | 31 kept; P19, P23 and P55 broken as known. **Two had no verdict,** since a submit failed as a broker died ([N210](../bugs/N210-submit-beside-a-silent-broker.md)). Their scene kept at 3bd31cd3. |
| the drill of the take-over, from 0dc1a56 | b5d539a1 | 951303 | No verdict: its job does not compile there. |
| `check --short`, with twins | 3bd31cd3 | 951306 | Goals 1 to 4 kept. **Goal 5 missed:** p99 6.8 s to Kafka ([N248](../bugs/N248-late-start-of-a-kafka-sink.md)), and 1.9 s to the store. Catch-up took at most 8.7 s. |
| `check --short --busy-machine --made-by` 0dc1a56 | 3bd31cd3 | 951307 | Goals 1 to 4 kept. **Goal 5 missed,** before the take-over. One producer had 339,552 records without an ack, for no known reason. |
| the scripts for 0dc1a56's faults and inputs | 3bd31cd3 | | All 23 held. |

After 653a308b, no run of the check used unchanged Kafka, or covered P39, P46, P47, P50, P52 or P53.

## From 6562b28e on

A tester who wrote none of the product's changes since 721f7938 ran these on eight hardware threads, which the check alone saturates. All had `--busy-machine`, and the release was 721f7938.

| run | commit | seed | result |
| --- | --- | --- | --- |
| `check --short --twin on` | 6562b28e | 318664 | Goals 1, 3 and 4 kept, in 13 rounds: 1.9 M records from Kafka to Kafka and 3.8 M to the store. **Goal 2 broken,** 13 times by timestamps: [N370](../bugs/N370-sink-timestamps-out-of-order.md). **Goal 5 missed,** while a drill shared the cores: p99 was 7.2 s to Kafka and 10.8 s to the store. Kafka's catch-up took 18.7 s after a kill, and 3.1 s after a freeze. The producers had 575,388 records without an ack, which was not examined. |
| `take-over`, beside that run | 6562b28e | 215550 | No verdict: it starved, and was stopped while the release still ran. |
| `take-over` | 6562b28e | 215550 | Kept. |
| `rolling` | 6562b28e | 376162 | P55 broken as known. A new worker and the release's reader were refused, and named the protocol. All 19,216 rows were right. |
| `holds` | 6562b28e | 158442 | All three kept. |
| `sinks` | 6562b28e | 423105 | Two kept; P19 broken as known, for rows past the retention. |
| `disks` | 6562b28e | 962419 | Kept. |
| `reach` | 6562b28e | 207883 | All three kept. |
| `neighbors`, which is new | 6562b28e | 576137 | Two kept. `brokers_clock` had no verdict, since it forgot `partitions=`; with that it kept. |
| `check --short --twin off --made-by` | 7807181d | 124358 | Every row was right in 14 rounds, and goals 3 and 4 kept. **Goal 1 failed its coverage,** since one side job's only export met a cluster that was down. **Goal 2 broken** 147 times; those printed are by timestamps (N370). **Goal 5 missed,** in the time before the take-over. |

The other scenes, `forms`, unchanged Kafka and faults on several machines were not run, and these runs do not judge P8, P9 or P58's times.
With `--made-by`, the release does not keep `accept=requests_without_key`, and the check sends no `reconnect`. So its clients without a key got 400 after the take-over, and P24 was not tested there.

### The reproductions of earlier bugs

They ran on two hardware threads each, at load averages of 60 to 150, on builds from 2c1c65d6 to bc494060. None needed a change. The 13 scripts of K1 to K15 and the 14 cases of bad input held at bc494060.
Of the 104 for ef2796fd's bugs, 98 held.

| script | what broke | once more at 7807181d, on four threads |
| --- | --- | --- |
| L12, every copy gone | Takt stops and names the loss, as known. | |
| W16, a broker frozen for 6 s on a topic with producers' timestamps | **5,059 of 59,945 rows were in another batch, and one decision differed.** A starved producer may have outlasted the job's wait, but the logs were not kept. | It held. That explains nothing. |
| C6, a quota | The job needed four attempts. All was published. | It held. |
| C11, a sink's leader cut off at the submit | No row came in 45 s. All were right after the cut. | The first row came after 36 s, and on 721f7938 after 41 s. |
| C4, a huge batch, in both forms | A stop took 43 and 49 s, where 30 are allowed. All rows came. Side by side, 721f7938 took 58 s and this build 51. | |

## With the new parts together

A tester who wrote none of them ran these on 12 cores of a crowded machine, with seed 946333. The check now also sends SIGTERM. Two starts were stopped while the release still ran, to take in later commits.

| run | build | result |
| --- | --- | --- |
| `check --short --twin on --made-by` 721f7938, in 16 rounds | 407fc42d with N451's fix | **Goals 1 and 2 broken:** 283,160 records were in early batches, and counted as late ([N541](../bugs/N541-a-standbys-lag-becomes-the-clusters.md)). Over those batches every row and digest was the loop's: 2.4 M records from Kafka to Kafka, 3.6 M to the store, and 242,564 replayed batches. Goals 3 and 4 kept. **P62 broken:** under a new leader a worker left without a handover ([N550](../bugs/N550-handover-under-a-new-leader.md)), which only the logs showed; the check now judges it. **Goal 5 missed:** answers were still late 10.7 s after a SIGTERM, while N541 added 480 ms to each. |
| the same without its storm or take-over | 49aaff18 with N550's fix | P62 kept: exits with 0 after 2.1 s, and 6.0 s with the leader killed; answers took up to 714 ms meanwhile. Catch-up to Kafka took 7.3 s after a kill and 1.4 s after a freeze. **P8 missed:** p99 was 2.4 s to Kafka and 2.2 s to the store, beside the first run's judges; that was not traced. **No verdict on the answers,** since the tester's shortened script failed at the last restart. |
| the first command again, on 18 cores beside the tests | 98635735, with all fixes | Goals 1 to 4 kept in 16 rounds: 1.6 M records from Kafka to Kafka, and 2.2 M to the store. Both workers ended with 0 after SIGTERM, while answers took up to 783 ms. Goal 5 is reported as missed for the store, and says nothing of this build (below). |
| `forms -k LargeState`, beside the first run | as the first | P60 kept. A first try failed by the test's own wrong name for the state's files. |

- The records without an ack of earlier runs were [the checker's fault](../bugs/N540-records-without-an-ack.md). This time 31,038 had none. The 17,819 that were examined met a full queue while ingest answered 429, which P5 allows.
- With `--made-by`, the calm and the timed outages are the release's. The store's times then mean nothing, since its readers start anew at the take-over.
- After the take-over, 21 tries to stop the refit were refused since it was being upgraded. That was not examined.

Drills, the other forms, unchanged Kafka, and take-overs from 0dc1a56 and ef2796fd were not run.
