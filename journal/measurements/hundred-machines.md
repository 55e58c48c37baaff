# A hundred one-core machines

## The first question

On 32 cores, 64 workers from Kafka to Kafka fall a minute behind, and their compilers take 9 to 20 of those cores ([publishing as a stage](../decisions/publishing-stage.md)). That hides everything else: on machines of their own,
each compiler has its own core. Nor does loopback cost what a network does, and the simulator's costs [do not show the overload at 600](simulator-costs.md).

**With gatherers, what bounds a worker that reads a partition, one that owns a sink's partition, and one that does neither, when each has one core and a real network?**
A hundred workers are about the fewest whose grid crosses its lines in two hops, as that of 600 does. With 8 partitions in and 4 out at 670,000 records a second, each of the three kinds has the load that it has on 600 at 4 million.

### The runs

42256899 on Java 25 with TLS, `--spread all --twin off`. There were 100 workers of one core, 3 brokers and 2 loads of 8 cores, and 3 machines of 2 cores for the metastore and the coordinators. The network is tunnelled through each
machine's own cores, with a round trip of 2 ms. Hosts kept back a median of 2 to 3% of a worker's time, and up to 36%. Three jobs ran in a row, once each, and 96 or 97 workers computed the last two. Every worker was profiled for 15 s of each job, which costs it some time.

| job | close to commit, medians of 10 s | result |
| --- | --- | --- |
| Kafka, 8 in and 4 out, 670,000 a second for 60 s | 145 to 1,418 ms | p99 4.4 s in the second half, and 1.2 s at its end. All 40.2 million answers were right. |
| Kafka, 48 in and 24 out, a million a second | 165 to 1,009 ms | Answers took 0.7 s at best. After two new attempts the sink fell 11 s behind, and then the producers were slowed and never recovered. Not checked. |
| synthetic, no reader of rows: 0.67, 2 and 5 million a second | 55 to 63 ms; at 5 million 140 to 192, after 2 s behind | p99 to the commit 1,852 ms, and every digest was right. 5 million here is a worker's load at 30 million on 600. |

Percent of a core in the first job:

| worker | process | C2 compiler | loop | fetch and cuts | lane | encode and append | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 14 | 5 | 7 | | 1 | | 70 |
| reads 84,000 records a second | 44 | 25 | 8.5 | 9 | 4 | | 36 |
| owns 167,000 rows a second | 46 | 18 | 10 | | 1 | 18 | 32 |
| both, as rank 0 was | 60 | 6 | 14 | 11 | 4 | 25 | **0** |

### What they showed

Our guess was that the owners' and readers' own work fills their cores. It does not: each needs about a quarter. The job is late while most cores are idle.

- **The compiler is the largest item** on readers and owners, a minute into the job. Until it is done, they run slow code.
- **Slowing the producers for 2.5 s stopped them for over 40 s.** It is another way in which overload feeds itself.
- **A new attempt stalls the sink** for longer than it stalls commits: 3 s there became 11.
- **Batches of a quiet Kafka topic are committed 125 to 160 ms after their close,** and full synthetic ones after 60.
- **The first 10 s of a Kafka job had commits 4.5 s late,** even in the second job on the same processes.
- Rank 0 read, owned a partition and led the publishers, and was the only worker with no idle time.
- At 5 million a second a worker sends 12 MB a second, or 230 bytes for each of its records. Its lane takes 5%, its loop 11%, of which TLS is 7, and the tunnel about 20%.

## The second question

Since then batches are [fused](../decisions/fused-batches.md), [small parcels](../decisions/small-parcels.md) are packed, publishers sort columns, producers are [slowed by degrees](../bugs/N380-slowed-producers-stayed-muted.md), and a busy worker is [told from a dead one](../bugs/N354-busy-or-dead.md).
One machine cannot run a hundred workers at these rates, and the simulator has no compiler and no tunnel.

**Do the same three jobs now stay under 400 ms, and does a backlog fall through faults?** If so, 600 are worth a run. Two more things show only on separate machines: whether cloned ones are taken
for [one kernel](../decisions/need-and-room.md), and whether a loss of power loses anything.

### The runs

The code of 8e0924e3, on other machines of the same kinds, so small differences from the first runs mean nothing. 96 to 98 workers computed, so none was taken for a spare. One run each, and every answer or digest was right.
The first four ran in a row on the same processes. The Kafka jobs' latency is of the load's second half.

| job | 42256899, above | now |
| --- | --- | --- |
| Kafka, 8 in and 4 out, 670,000 a second | p50 1,119 and p99 4,399 ms; at worst 14.6 s | 417 and 1,498 ms; at worst 3.2 s, and 455 ms in the last 5 s |
| Kafka, 48 in and 24 out, a million a second | over 40 s behind | 319 and 805 ms; at worst 3.2 s |
| synthetic, up to 5 million a second, to the commit | p99 1,852 ms; 117 late batches | 441 ms; 19 |
| synthetic with all defaults, so twins, to the rows: 670,000 a second, then 1.33 million with 5% on one merchant | | p99 216 ms in the first minute, and 229 ms outside faults |

721f7938 ran the first job last, on these machines and new processes. It was 46 s behind after 80 s, when we ended it unchecked.

The fourth job met five faults, 13 to 19 s apart:

| fault | on time again after |
| --- | --- |
| a worker loses power; another freezes; a metastore member and the standby lose power; a worker gets SIGTERM | no batch was late |
| ten workers freeze for 8 s | 8.7 s. The last was found after 2 s, and the worst row took 3.3 s. Batches were late again while the new twin loaded. |

**A loss of all power.** A fifth job ran on new processes with all defaults, from Kafka to Kafka at 250,000 a second, with 48 partitions in and 24 out. After a minute the brokers, the metastore, the coordinators and
all workers lost power within 2.5 s, with their unsynced writes, and were started at once. All 25 million records were acknowledged and answered once, in order and rightly. The first answers came after about 26 s, and it
took about 80 s to catch up. Before the cut, the worst answer of each 5 s took up to 6.2 s in the first 25 s, and then 535 to 639 ms.

### What they showed

**The answer is no for Kafka,** so 600 machines were not tried. Nothing collapses any more, and the synthetic job keeps its promise at a worker's share of the goal's load.

- **The start is the worst gap.** A Kafka job's first commits are 4 to 6 s late, before any record has come, and its sink needs 20 to 50 s to catch up. A minute in, the compiler still takes 16 to 23% of a reader's or owner's core.
  A strict sink gains only what a round is shorter than a batch, and cold code makes that little. [N248](../bugs/N248-late-start-of-a-kafka-sink.md) comes first.
- **Then the rounds in series.** Under load, Kafka's batches are committed 150 to 260 ms after their close, and synthetic ones after 50 to 60, while the median worker is over half idle. With a batch's own 100 ms and the append,
  400 ms leave no room. We did not measure where those 100 to 200 ms go. The slowest partition's replication and the round of its cut are our guess.
- An owner's encoding fell from 14.9 to 11.1% of a core, and at 5 million a second the busiest worker sends 14 MB a second in place of 26.
- With the defaults, twins put 48 readers and 24 owners on each half of 50 workers. That job was no quicker at a quarter of the rate.

## The third question

A job on Kafka is now rehearsed before its first batch, its batches run beside the write of their cuts, and a twin is repaired from lineage. On one machine each of those gains, but there a round trip
takes no time, and few workers have a core to themselves.

**Does Kafka to Kafka stay under 400 ms from its first batch now, and if not, at which milestone is the time lost? Do ten frozen workers cost under 5 s?** The machines and jobs are those of the second question.

### The runs

The code of 2cf79194, on other machines again. Four jobs ran in a row on the same processes, once each, and every answer or digest was right. Hosts kept back a median of 1 to 3% of a worker's time, and up to 39%.
The Kafka jobs' percentiles are of the load's second half. Milestones are ms after the close, as the range of the medians of 10 s in that half.

| job | latency | begun | computed | committed |
| --- | --- | --- | --- | --- |
| Kafka, 8 in and 4 out, 670,000 a second, on cold brokers | p50 305 and p99 905 ms; 4.5 s at the start | 35 to 56 | 118 to 136 | 140 to 171 |
| Kafka, 48 in and 24 out, a million a second | **13 s behind throughout**, where the second question had 805 ms | 66 to 176 | 118 to 246 | 294 to 389 |
| the first again with all defaults, so twins | p50 256 and p99 636 ms; **417 ms at the start** | 35 to 79 | 75 to 138 | 82 to 145 |
| synthetic with twins, to the rows | p99 192 ms in the first minute, and 225 ms outside faults | 1 to 3 | 42 to 61 | 50 to 68 |

Two losses of power and a freeze made no batch of the last job late. **Ten frozen workers cost 3.1 s,** in place of 8.7. A twin's repair after one loss took 0.3 to 0.6 s.

### What they showed

**Catch-up is met, and Kafka is not.** We had guessed that cold workers were the start's whole cost. But the same rehearsed job began 4.5 s behind on cold brokers, and 0.4 s behind on warm ones. It had twins and older workers then too, so that is not a clean comparison.

- **The brokers are now the bound.** The median worker is over half idle. A broker's system time is about twice its user time, and in the second job a host kept back 30% of one broker's. A strict sink goes at the pace of the slowest broker.
  Whether that host or the new code made the second job worse, these runs cannot say.
- 2,865 and 21,226 records were counted as late when the first two loads began, although brokers stamped them.
- Checkpoints counted every 4 to 5 s. The last job stored 18 GB in two minutes, with 6 GB of state in both twins together.

## The fourth question

Brokers now warm themselves, sync no index in a round, and take the cuts in more logs. On one machine that took p99 at 48 and 24 partitions from 1,354 to 354 ms, but there all brokers share one disk and have no network.

**Do the three Kafka jobs now stay under 400 ms?** If so, 600 are worth a run. **And do 8 workers and 8 brokers of 8 cores hold the goal's 4 million a second?** Those are four times the cores of our one machine.

### The runs

The code of d480c7c9, once each. On 100 machines the three jobs ran in a row, every answer was right, and no record was late.

| job | latency | begun | committed |
| --- | --- | --- | --- |
| 8 in and 4 out, 670,000 a second, as the first job; second half | p50 295 and p99 768 ms; 1.6 s at the start | 13 to 47 | 84 to 150 |
| 48 in and 24 out, a million a second; second half | p50 342 and p99 1,444 ms; 2.1 s at the start | 55 to 64 | 130 to 171 |
| the first again with all defaults, so twins; **from its first record** | p50 231 and **p99 401 ms**; at worst 592 | 18 to 23 | 64 to 78 |

**So they do not,** and 600 were not tried. Without twins the tail is made of a few batches that commit 0.5 to 1.3 s late. At the median, about 115 to 160 ms pass between the commit and the reader, which is now the longest leg. It has no milestones.

**Eight large workers failed.** They had 8 brokers and 4 loads of 8 cores, 48 partitions in and 24 out, 200 million cards and 4 million records a second from the first second. Hosts kept back 30 to 43% of two brokers' time whenever we looked, and up to 39% of two workers'.

| job | result |
| --- | --- |
| all defaults | 138 s behind after 170 s, at about 1.6 million a second. The workers' small disks then filled, and the job paused and said so. |
| `--twin off`, on the same processes | 77 s behind after 80 s |

We ended both, so no answer was checked. 721f7938 had a p99 of 4.5 s on other machines and was not run on these, so **a regression is not ruled out.** The logs show three things of our own:

- **A stall of 3 s stopped the producers for 12 and for 20 s** (N810). A job that has done no work yet has the least bound of a backlog, 5 million records, which is 1.25 s of this load. The quota fell from none to its least within two of its steps, and Kafka mutes a producer
  for the bytes that it has sent already. [N380's fix](../bugs/N380-slowed-producers-stayed-muted.md) assumed a backlog that grows slowly against its bound. Our guess is that a floor from the producers' own rate would mend it.
- A worker that was left out as slow cost rebuilds of 1 to 8 s while the job was behind, and one whose disk stalled for 4 s cost 14.
- Up to 270,000 records were late, although brokers stamped them. We did not find out why.

## The fifth question

Brokers no longer sync an open segment's indexes. A killed process keeps its page cache, so only separate machines can show it: **is every acknowledged record still answered once after a loss of all power, with segments rolling?** Three brokers and four workers are enough.

It is. At 79dfdd68, 200,000 records a second went into 4 partitions and out to 2. After 57 s every node but the load lost power with its unsynced writes, and was started at once. All 18 million records were answered once,
in order and rightly. The worst took 19.8 s, and the job was on time 30 s after the cut. It was one run, and we did not confirm that a segment had rolled, nor look a record up by its time.

## The sixth question

Eight large workers failed in the fourth question, on hosts that kept back much time, and with no run of the release beside them. The load, the brokers and the workers need 160 cores, so one machine cannot say why.

**On the same machines, is today's code slower than 721f7938 at 4 million a second, and which thread or machine bounds it?** The source gets a large `backlog`, so that N810 does not hide the answer.

### The runs

8 workers, 8 brokers and 4 loads of 8 cores, with TLS, 48 partitions in, 24 out and 200 million cards. Each ran once, in this order, on new processes and empty disks. Every answer was right.
The first two had 15 s at a million a second and 75 s at 4 million, and were timed from 20 s. The others had 4 million from their first second, and were timed from it.

| code | job | p50 | p99 | late records | most time kept back from a broker |
| --- | --- | --- | --- | --- | --- |
| 1c4e521e | `--twin off` | 6,378 ms | 9,921 ms | 0 | 33% |
| 721f7938 | `--twin off` | 1,658 ms | 16,540 ms | 16,921 | 14% |
| 465eb6d4, with N810's fix | all defaults, 90 s | 622 ms | 4,129 ms | 0 | 23% |
| 465eb6d4 | `--twin off`, and zstd in the sink, 70 s | 4,028 ms | 7,946 ms | 0 | 44% |

The first was 10 s behind after 40 s at the full rate, and had caught up 20 s later. Its worst answers then took 355 to 398 ms. The release stayed under 850 ms for 30 s, and then fell behind for good.
In the third, once it had caught up, these were the medians in ms after a batch's close:

| begun | computed | stored | the publisher knows of the commit | encoded | the batch before is in the sink | published |
| --- | --- | --- | --- | --- | --- | --- |
| 41 | 91 | 103 | 122 | 153 | 161 | 240 |

### What they showed

**Neither holds the promise, and one run each on such hosts cannot rank them by latency.** Today's workers have a fifth less user time, and its brokers write 108 MB a second to their disks in place of 413.
The collapse of the fourth question did not come back.

- **The bound is the brokers' round, of 70 to 115 ms.** A strict sink takes one for each batch of 100 ms, and waits for the slowest of 24 partitions. So a stall of 2 s takes from 5 s to for ever to make good, although commits are on time again within seconds.
  The round followed the time that a host kept back from one broker. Workers and most brokers were half idle, and no thread of ours passed 46% of a core. A broker sent and received about 100 MB a second, and its tunnel took a whole core for that.
- We had guessed that fewer bytes would shorten the round. zstd did not show it, but that run had the worst host.
- The first job [made output again that was not lost](../bugs/N960-busy-holders-looked-like-a-loss.md).
- With the defaults the job began on four workers, and had all eight after 25 s. Its commits were at most 1.2 s late until then.

## The seventh question

The sink now has milestones, and the quota is mended. **On 100 one-core machines, does Kafka to Kafka stay under 400 ms for three minutes with the defaults, and what does a killed worker or broker cost?
Which rate does the synthetic job hold to its rows?** Each job that passes is worth a run on 600. One machine cannot tell, since it has neither the cores nor a network.

### The runs

The code of 79179718, with a worker's heap touched at its start and a gatherer's blocks split on several threads. Both jobs had 33 million cards, and ran once on the same processes. Every answer or digest was right.

| job | result |
| --- | --- |
| Kafka, 8 in and 4 out, 670,000 a second for 255 s, all defaults, as the cluster's first job | p50 209 ms; p99 2,155 ms with the stalls below |
| its first 150 s, with no fault | seven stalls of 1.1 to 1.7 s, and a dozen shorter ones |
| a worker is killed | no answer was late |
| a broker is killed | one batch was committed 3 s late |
| synthetic, to the rows, `--spread all --twin off` on 96 workers: 0.67, 2.67, 4, 6.67 and 3.2 million a second, for 20 or 30 s each | p50 174 and p99 640 ms. At 6.67 million the worst row of each 5 s took 318 to 621 ms. |

The load saw its longest stall, of 3.9 s with 5.7 s until it was on time, when the broker was killed.

### What they showed

**Kafka does not pass.** The earlier 401 ms were of a short run on warm processes. Here hosts kept back 20 to 37% of one broker's time during most stalls, and workers that read a partition had no idle time for the first half minute or more.
Once both had settled, a batch was published 124 to 137 ms after its close, and the worst answers took about 300 ms. The coordinator also ended a twin eight times in four minutes, mostly for a better placement. Once that fell together with the broker's death.

**The synthetic job never fell behind,** even at a worker's load of 40 million a second on 600. With the third question's 225 ms and 3.1 s, that is worth 600 machines without brokers.

## The eighth question

A large worker no longer stalls its collector on new memory, and splits a batch's rows on all its threads. Both were found in the sixth question's profiles, and measured on one machine.

**What is p99 on eight large workers now, with all defaults, and what do a killed worker and a killed broker cost at 4 million a second?** No fault has been tried at that rate since 721f7938.

### The run

**It failed.** At 81bd37da, on other machines, hosts kept back 60% of two brokers' time, and up to 26% of a worker's. Even empty batches were confirmed 180 to 270 ms after their close.
Under load, commits were mostly 0.3 to 0.6 s late, but the sink's rounds took longer than a batch. It fell 57 s behind, backpressure slowed the producers, and answers were 204 s late when the time limit ended the load unchecked.
The rebuild after the killed worker took 1.8 s, and the job waited about 3 s for the killed broker. Their catch-up could not be measured.

So one slow broker is enough to stop a strict sink from keeping up. That is the design's limit, and this run says nothing about the two changes.
