# Cutting a Kafka topic into batches

## The problem

A live run, a run with faults and a later backfill must make the same batches, since a record's batch decides its score. At
0dc1a56 timestamps decided most of it, and the reader's clock decided when to stop waiting for a quiet partition. What surfaced
after that was late in the live run and on time in a backfill. With a broker frozen for 6 s, 58 decisions and 138,885 scores of
400,000 differed. With no fault, 0.1 to 2% of records changed batches. Two attempts of one job could not agree either.

## Where the decision is kept

| option | cost for a busy partition | flaw |
| --- | --- | --- |
| The reader's clock (0dc1a56, now `cuts=none`) | none | The decision is lost to other jobs. |
| Log-append time, and the broker's clock for quiet partitions | none | No proof. A broker stamps a record before it appends and replicates it, and can freeze in between. It also discards the producers' timestamps. |
| Ticks in the input, as markers of empty transactions | none; about 7 ms for a quiet one | Needs Write on the user's topic. A timestamp from the future can be told only by a clock, so it needs log-append time too. An open transaction holds up every tick behind it. |
| A note only when a record turns out late | none | A backfill agrees, but a rival reader takes the record on time before the note exists. |
| A note only when the clock closes a batch | one read | A rival that closes by data must check for a note, and a deposed leader answers that there is none. |
| Waiting for a later record in every partition | none | One idle partition stops the job. |
| **Every cut in a topic beside the input; the first writer decides** | one round of replication | Writes for idle partitions too. |

Only the first and the last were built; the others fell to the argument in the table. Ticks would have been as quick as the first
on busy partitions, so that is their figure below. They would have needed the last design anyway, for topics that Takt may only read.

An entry is a *seal*, (offset, time), and not (offset, batch). So jobs with different intervals share one log, and one seal covers
any stretch of history. Stale and repeated seals are void by the rule that reads them, so writers need no producer id and no fence.
A reader whose seal lands where it expected uses it at once. Only otherwise does it fetch.

## What it costs

From Kafka to Kafka at 1 million records a second, JSON, 16 partitions, `shards=8`, 100 ms batches. Three stock 4.4.0 brokers without
fsync, on a memory disk; 32 AMD EPYC cores. Runs of 15 s after 24 s of warm-up, in turn; ms until a consumer has the row.

| | p50 | p99 |
| --- | --- | --- |
| by the clock (8527b80) | 349, 134, 142 | 651, 197, 210 |
| stored cuts (0380eb8) | 136, 136, 143 | 198, 200, 211 |
| stored cuts, `grace_ms=0` | 163, 133, 138 | 264, 202, 204 |

Other tenants held up the machine in the first round. The cost is 1 to 3 ms, less than runs differ. I expected a grace of 0 to win back
the wait for the slowest partition. It gained nothing that these runs can show, so the default stays.

An idle job on Takt's brokers, which fsync, shows the worst case. All 11 processes shared 4 cores and one disk on a busy machine (load
average 56 to 89), one run each; median ms from a batch's close to its commit, 50 of them the grace:

| partitions | 0dc1a56 | stored cuts |
| --- | --- | --- |
| 8 | 58, 60 | 71, 78 |
| 64 | 58 | 82 |
| 600 | 55 | **524** |

600 partitions asked 18,000 fsyncs a second of that one disk, and a broker syncs one request's partitions in turn. Idle, they also
wrote 54 GB a day to each broker.

## Fewer appends

The design above, with a log for each partition, ends at the commit before "Store the cuts of many partitions in one append". Only
the last of these was built then; the others fell to the argument beside them.

| option | flaw |
| --- | --- |
| Store nothing where a later record closes the batch | A rival that closed it by the clock a moment sooner has stored another cut. To see that there is none needs a read that a deposed leader cannot answer wrongly, and in Kafka only a write is that. |
| A lease, stored ahead, under which only records close a partition | A partition that goes quiet waits out the lease, so it must be about as short as a batch. |
| Seal an idle partition some way ahead | Its next record waits that long. |
| Run the batch while its seal is under way | [Built later](#running-ahead-of-the-seal), for batches that a record closes. It hides the round, but a lost race costs a recovery. Twins race in every batch, and differ whenever a record surfaces between their two looks. |
| One worker seals all partitions, from the brokers' end offsets | One append a batch, at any size. But it cannot see records close a batch, so a busy job always waits the whole grace. And one log must then wake 600 fetches. |
| No fsync for cuts | After a loss of power, a backfill differs from rows that were published. |
| **Partitions share a few logs, and a process writes one entry to each for all its lanes** | The round stays. Each reader reads the seals of its logs' other partitions too. |

An entry waits until every partition that holds up the batch has a seal to offer. The batch would wait for the last of them anyway.

I feared that a reader would have to hold weeks of one partition's seals while it looks for another's. That happens only for a partition
that was added later. An entry now says how many partitions its writer reads, and so seals the others where they stand. The same number
mends new partitions: a job that meets an entry with more partitions than its own stops until it has started over with them.

The right number of logs depends on the number of workers, which changes, while the map from partitions to logs may not. Three workers
want one log; 600 want about 40, since a leader fsyncs one log's appends in turn. The number of brokers stands in for it. With one
partition for each worker there are still 600 appends a batch, and only the followers' fsyncs are shared. That has not been timed.

`benchmarks/kafka-cuts`: 3 workers and 3 brokers that fsync to one disk, 32 AMD EPYC cores, 20,000 records a second when busy. Three runs
of each in turn, every answer checked. Median ms from a batch's close to its commit, and late records of 100,000:

| partitions | | idle | busy | late | idle MB a day and copy |
| --- | --- | --- | --- | --- | --- |
| 8 | 0dc1a56 | 60, 59, 59 | 38, 39, 36 | 680, 1,112, 820 | |
| | 906e232 | 71, 69, 70 | 47, 47, 40 | 1,370, 400, 640 | 270 |
| 64 | 0dc1a56 | 58, 59, 59 | 120, 122, 111 | 2,241, 3,235, 2,698 | |
| | 906e232 | 70, 69, 69 | 131, 138, 122 | 7,361, 6,453, 7,190 | 830 |
| 600 | 0dc1a56 | 62, 59, 61 | 75, 72, 68 | 96,894, 97,904, 95,338 | |
| | 906e232 | 69, 73 | 123, 90 | 97,361, 97,285 | 1,260 |

The cost is now one round of replication, 10 to 12 ms when idle, at any number of partitions. The aim was 10 ms. At 600 partitions that one
disk cannot take the input itself in time, so nearly all is late in both, and the cuts' fsyncs queue behind the input's. At 64 the producer
lags by about the 150 ms that a batch waits, and over twice as many records are late as at 0dc1a56; the added fsyncs are the likely cause.
The first run of 906e232 ended with an error in its part with 600 partitions, and the script had discarded the message. A rerun failed at the
submit: brokers that were still making the input's 600 folders did not list the new topic of cuts in time. A submit now waits 30 s for that.

## What the first version got wrong

- A reader took the time at which it started as a seal, without storing it. After the topic of cuts was deleted, a backfill put a
  late record a batch earlier. A reader that starts after batch 0 and finds no seal now writes one, which also covers a job of 0dc1a56 at its upgrade.
- The promise of the next batch with input seemed to be only a hint. But the watermark asks whether that lies in the backlog, and the
  answer depended on how many seals had been read. A cut now waits until that is known.
- A cut ended where the fetches had come to, which differs between readers where markers follow the last record. It now ends at a
  record or a seal.

## Running ahead of the seal

"Fewer appends" turned this down, since twins differ whenever a record surfaces between their two looks. That is true only of batches that the
clock closes. If a later batch's record is visible before anybody's grace has run out, every reader that seals the batch has seen it, and all
seals make the same cut. So such a batch runs at once, and its receipt waits for the seal. Entries carry their writer's grace for that reason.
A wrong guess fails the attempt, and a worker keeps state only if its own attempt made the last commit. None was wrong in the minute with twins below.

Two more changes went with it. A reader fetched once for every producer's write, and now lets the broker gather records until the interval ends.
Kafka's iterator made five objects of each record, and now a batch's records share one array.

One run each, in turn, on 32 AMD EPYC cores and Java 25, with all three changes off and on. Every record was answered once. The first three rows have
stock brokers on a memory disk, 16 partitions and 4 workers; the others have Takt's brokers on one disk and 5 workers, of which one is killed.

| | close to commit, p50 and p99, ms | to a consumer, p50 and p99, ms | cores: fetching, brokers |
| --- | --- | --- | --- |
| 1 M/s | 42, 118 → 34, 47 | 136, 231 → 121, 180 | 0.73, 4.9 → 0.43, 3.5 |
| 1 M/s, 20 ms batches | 22, 66 → 16, 28 | 52, 111 → 44, 70 | 0.80, 4.5 → 0.51, 3.6 |
| 3 M/s, with the producers seconds late | 161, 256 → 67, 89 | | 1.07, 6.9 → 1.01, 4.7 |
| 20,000/s, twins | | 116, 185 → 111, 173 | |
| 20,000/s, no twins | | 117, 674 → 111, 311 | |

The host kept back more CPU from the run with 20 ms batches and the changes off. At 1 M/s a young collection fell from about 30 ms to 10.
The three were not timed apart. Decoding ahead of the close was not built: JSON is about a quarter of a worker's samples, which makes 2 to 3 ms of a batch.

The outside check had seen p99 980 ms with twins and 302 without, on different shared cores. We suspected the race for seals. Side by side on a
starved host, both had batches over a second late for half a minute, while 14 JVMs compiled. On a quiet one, twins were no slower.

A log for every 4 partitions on large clusters is reckoned, not timed: with twins on 600 workers, 37 logs would each take 32 appends a batch in turn.

## Cuts that are lost

A backfill silently cut by timestamps where the topic of cuts had been deleted, or the live job had never stored any.

| option | flaw |
| --- | --- |
| A running job writes its cuts again from its lineage | Lineage lasts a day, and a stopped job writes nothing. A refusal is needed anyway. |
| Fail every job whose topic of cuts is gone | The smallest, but one wrong command stops a live job whose own output is in no danger. |
| A reader marks the place at which it found no seals | A backfill that is under way can write its own seals first, and commit other batches before it meets the mark. |
| **Whoever makes the topic first writes how far the jobs' consumer groups had come** | Groups lag by half a second, and go with `takt delete` or after 7 days on users' brokers. |

No reader uses a log before that first entry. Two live jobs that are several batches apart at the moment of the deletion, but not yet so in their
groups, can still cut those few batches differently.

A job that the cap holds back cuts batches far beyond its seals' times, so a rival could give a new partition's records to batches that it had already
committed without them. An entry now says up to when it can close batches, and seals unknown partitions until then.

## Unknown schema ids

One record with an id that the registry lacked stopped the job for good, since a replay might find the schema. Rejecting it outright makes that
replay differ. Ruling an id unknown for ever would reject all good records once the registry gives it out, and small ids are the likely ones. So a
ruling holds up to the partition's end as it was before the registry's refusal. Schemas are stored too: a reader must write to be sure that no
rival's ruling is under way, and a schema that is deleted later then stops nothing.

## A leader that serves only brokers

Kafka keeps such a leader, since its followers and the controller hear from it. Any copy serves a consumer's fetch (`FetchParams.fetchOnlyLeader`), so the input
is read from one in sync. Writes need the leader. Cuts cannot go to another log instead, since rivals must meet in one. So Takt reorders that
partition's replicas and asks for a preferred election, which moves no data. It never does that to the input, whose producers may reach the leader well.

## Proving that no offset is skipped

No checksum covers a Kafka batch's base offset. One flipped bit there cost 2,183 records, since Kafka's consumer takes any gap for
compaction or an aborted transaction. It also hides the batches, so the reader now sends its own fetches and checks that each batch
starts where the last ended. A damaged batch could still pose as the one asked for.

| option | flaw |
| --- | --- |
| Start each fetch one batch early, and compare checksums | A live reader gets about one batch a fetch, so it would fetch everything twice. |
| **Let the next batch vouch for the first** | A batch that fills the answer alone is asked for again with more room. At a reader's start, a batch with none after it needs one step back. |

A poser always has a true batch behind it in its segment, which does not follow it. `CursorTest` flips 20,000 bits in a model of the
log. On a flaw the reader asks the followers, which serve consumers since Kafka 2.4. That also replaced asking every broker whether
a partition really ends early.

## Batch 0

| option | flaw |
| --- | --- |
| The Unix epoch | The same for every job, but `takt read --batches` would start with 18 billion empty lines. |
| The oldest record, waiting for one if the topic is empty | An idle job commits nothing, and one stray old record in a fresh partition renumbers a later backfill. |
| The oldest record or now, noted in a consumer group (0dc1a56) | The note expires after 7 days on users' brokers. |
| **The same, repeated in every seal** | 16 bytes a seal. It lasts as long as any cut does. |

Until a job has cut the topic, the choice is overruled when every partition starts before it, as when history is loaded after a
submit that was refused. Afterwards it is not: that history was late for the live job, so it is for a backfill.

## Quiet partitions

A fetch says where the partition ends, and its wait is set to end with the grace, so no timer and no admin client is needed. A busy partition gets three times
the grace, as at 0dc1a56. The first version dropped that, since a late record no longer changes a backfill and the last batch of every
burst pays 100 ms for it. It also sealed by the clock up to the present, however far the job lagged, where 0dc1a56 closed only the
batch that it was asked for. Of 400,000 records on an overloaded machine with a cold cluster, 93,163 and 197,908 were then late,
against 34,976 in one run of 0dc1a56. Both rules are back. Only a partition that has been silent for 5 s is sealed up to the present, so that
idle weeks still take one commit. A producer that lags by more than three graces is late in every version.

A partition without a leader is waited for. Closing it would let a backfill race through weeks, and make all of that
partition's history late.

## Timestamps in the future

They are ignored. The seal after such a record has an earlier time, so a backfill ignores it too.

## A topic made anew

Fetches name the topic by its id. Brokers before 3.1 take only names, so there the id is checked in each metadata update.

## Trimming

Trimming by timestamp would delete weeks of history right after a first run, and so break the backfill. A job therefore
counts `keep_hours` from when it released the records. A first version left a hold behind for ever when the submit was
then refused for its sink; a hold now lapses unless its job starts.
