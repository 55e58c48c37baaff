# Where the time goes on 600 machines

Three leases: the one that chose the remedies, [one after them](#the-second-part-after-the-remedies), and [one with the dry run](#the-third-part-with-the-dry-run), which has the gates of 0.6.0.

## The questions

The main job has not run at its full size since frames go by range and pairs exist. [On 248 machines](pairs-on-248-machines.md) we knew which worker a late batch was blamed on, but not how its time divided.

1. **Where does a batch's time go,** phase by phase, in the typical batch and in the slowest 1%? How far is that from the bare traffic on the same machines?
2. **What do the machines do meanwhile, and why are the last ones last,** cold and warm?
3. **Do hedged pairs beat twins at this size,** calm and under faults?

## The setting

e53e70ba with the [trace](../../docs/many-machines.md), 4 million events a second, 200 million cards, 2 million merchants, 600 partitions, a new seed and TLS. The first 50 s touch every card.
600 workers had one core and 4 GiB each. Three servers and eight readers had 3 cores. All were virtual machines with Java 25, on a network that is tunnelled through their own cores, with a round trip of 2 ms.
Each run had new processes and empty disks, and its job was submitted 65 s after they started. Four workers of the first run made flight recordings.

**Every figure is of one run,** and these are all the runs of a lease of 19 minutes, or 200 core-hours: hedged pairs, twins, and the probe. Clocks agree to about 1 ms, since times are the cluster's. The meter took 1.1% of each core.
The hosts kept back 2% of the median worker's time, 12% at the 90th percentile and 30% at worst. Of one or two readers they kept a third, which counts against the result.

**All 2,150 digests of the readers' rows with hedged pairs were the plain loop's.** With twins the job ended too late for its readers to record anything. All of its 1,508 manifests had the plain loop's.

## How long it took, beside the limit

`PairProbe` sends a batch's traffic with no job: two shuffles of 35 bytes a record and hop, 0.75 µs of work for each record, a block fsynced on two of three holders, and receipts up a tree. It ran last, on the same machines.
It lacks TLS, a hot key, checkpoints, the metastore and readers. So for the limit to the rows we add the wait for the close, which is 50 ms at p50 and 99 at p99, and 20 ms for the metastore's write, its news and the last block.
Takt's quicker readers had the rows 10 to 30 ms after the commit began.

| ms, p50 and p99 | close to commit | arrival to rows | late batches |
| --- | --- | --- | --- |
| **the limit:** the probe with hedged pairs, to the last receipt | **50, 55** | **120, 175** | 0 of 114 |
| the probe with twins | 64, 127 | | 0 of 114 |
| the probe with one attempt on all 600 | 285, 1,043 | | 28 of 57 |
| **hedged pairs,** 294 places, from 60 to 96 s | **326, 1,357** | **442, 1,471** | 248 of 360 |
| hedged pairs, the first minute | 3,975, 8,554 | 4,953, 8,710 | 591 of 600 |
| twins, which were one attempt of 297 by then, from 60 to 80 s | 822, 1,515 | | 198 of 200 |
| twins, the first minute | 3,321, 10,980 | | 594 of 600 |

**So a warm batch takes 6.5 times the limit to its commit, and the tail 25 times. The promise of 400 ms is missed throughout.** The first output came 12 s after the submit.

## The phases

Hedged pairs, from 60 to 96 s, in ms after the close. A batch waits for the quicker member of each pair, so the *last place* is what counts, and the last machine is a member that lags.
The typical batch is the median of each figure, and the slowest 1% the mean of three batches.

| | typical: half | 90% | last place | last machine | slowest 1%: half | 90% | last place | last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a lane gets the batch | 0 | 3 | 27 | 88 | 0 | 5 | 76 | 94 |
| stage 0: read and decode | 2 | 10 | 50 | 219 | 4 | 14 | 251 | 251 |
| to the cards, hop 1 | 12 | 33 | 68 | 235 | 94 | 141 | 317 | 346 |
| hop 2 | 32 | 68 | 85 | 252 | 144 | 310 | 355 | 395 |
| hop 3 | 71 | 86 | 123 | 266 | 316 | 354 | 394 | 453 |
| stage 1: cards | 75 | 91 | 143 | 520 | 323 | 365 | 501 | 684 |
| to the merchants, hop 1 | 93 | 118 | 157 | 523 | 370 | 398 | 578 | 720 |
| hop 2 | 119 | 158 | 172 | 535 | 404 | 578 | 591 | 740 |
| hop 3 | 162 | 171 | 202 | 564 | 583 | 596 | 756 | 799 |
| stage 2: merchants | 164 | 177 | 253 | 687 | 590 | 611 | 1,082 | 1,088 |
| rows stored | 173 | 192 | 290 | 717 | 603 | 628 | 1,357 | 1,357 |
| receipts passed on | 174 | 196 | 326 | | 605 | 636 | 1,418 | |
| the commit's news heard | 354 | 372 | 392 | 591 | 1,479 | 1,493 | 1,539 | 1,765 |
| the last reader knows | | | 365 | | | | 1,463 | |
| the last reader has the rows | | | 391 | | | | 1,483 | |

A shuffle's last hop ends for half of the workers only when the slowest place has sent its first: 71 against 68, and 162 against 157. So each shuffle is a barrier, and the tail of one phase is everybody's wait in the next.
The median worker's own steps are short: 2 ms for stage 0, 4 for stage 1, 2 for stage 2 and 9 for the store.

## What the machines did

Percent of a core. The warm batch reaches its 90% after more than an interval, so batches overlap, and the mean until then is that of the whole interval.

| | warm: mean | median | 90% | the 30 busiest | 0 to 10 s: median | 10 to 40 s: median |
| --- | --- | --- | --- | --- | --- | --- |
| **computing:** the lane | 3.1 | 2.9 | 4.0 | 5.2 | 6.1 | 3.3 |
| **sending:** the loop, of which a fifth is in the kernel | 14.8 | 14.7 | 18.5 | 21.3 | 14.4 | 12.4 |
| **sending:** the tunnel and the rest of the kernel | 27.4 | 27.6 | 32.4 | 32.0 | 20.5 | 20.3 |
| **disk:** its threads, and waits for it | 1.9 | 1.9 | 2.7 | 2.0 | 0.5 | 1.5 |
| the compilers | 6.2 | 5.2 | 11.3 | 14.9 | 35.8 | 23.5 |
| the collector | 0.1 | 0.1 | 0.2 | 0.2 | 0.0 | 0.1 |
| kept back by the host | 4.2 | 1.9 | 12.3 | 20.6 | 11.4 | 5.2 |
| **waiting,** for other places' frames and the next close | 40.9 | 43.4 | 56.6 | 2.2 | 3.7 | 30.8 |
| the loop was ready and had no core | 22.3 | 20.1 | 34.5 | 50.1 | 29.5 | 17.5 |

The median worker sent 3.6 MB and 7,400 TCP segments a second, the tunnel's included, and wrote 1 MB. The probe sent 3.0 MB, and left its median machine 23% busy where Takt's was 55%.
**So a machine talks fourteen times as long as it computes.** The loop's profile is flat: system calls 14%, encoding 12%, decoding 7%, TLS 7%, allocating buffers 7% and streams 7%.

## Why the last ones were last

The critical path, followed back from the last place that stored its rows, in ms:

| | typical | slowest 10% | slowest 1% |
| --- | --- | --- | --- |
| until the lane has the batch, and stage 0 | 33 | 153 | 160 |
| six hops | 152 | 344 | 528 |
| stages 1 and 2 | 55 | 277 | 398 |
| the store | 53 | 179 | 272 |
| receipts | 26 | 54 | 62 |
| the commit, and its news to the readers | 45 | 43 | 45 |
| the readers' fetch | 27 | 20 | 20 |
| **by cause:** a machine's core was full | 119 | 839 | 1,255 |
| its host took the core | 173 | 97 | 55 |
| a long step on a machine with time to spare | 19 | 37 | 63 |
| the collector | 3 | 3 | 10 |
| more work on a machine with time to spare | 0 | 1 | 5 |
| short steps, receipts and readers | 76 | 94 | 95 |

1. **Slower machines, two to a place.** 46 workers were under 15% idle. They do the same work as the others, and take 1.5 times the CPU time for it while their hosts keep a fifth. Partners were drawn without regard to speed,
   so about five places had two such members, and the root was one of them. On a full core every step takes 30 to 50 ms in place of 2 to 10.
2. **More work on one of those.** The top merchant was not split, and fell to such a place. One member never caught up, so the other was alone. Its lane took only 10% of the core, but stage 2 took it 30 ms, and up to 650.
   That one worker was blamed for ten times as much as the next, and all three slowest batches were its. At 98 s its load caused a move, which paused the job for 1.8 s.
3. **Cold code,** in the first minute. The median core was full for the first 10 s, a third of it compiling. On the slow ones the compiler got only 6 to 7%, so they stayed cold, and it still took 14% of them after a minute.
4. **Cold readers.** Batch 0 was committed 0.6 s after its close. Seven readers had its rows after 2.1 to 3.7 s, and a starved one after 6.8.

The probe ran on those same slow machines, with pairs drawn as blindly, and its p99 was 55 ms. So they are slow enough to hurt only once Takt fills their cores.

Slowness can be foreseen. A worker's idle time when warm correlates at -0.71 with what its host kept back in the job's first 10 s, at 0.58 with the number of batches that it had rehearsed, and at 0.58 with its idle time in the next run.

## Faults

The job was late without them, so these say only how much worse it got. They are the worst ms from close to rows.

| | hedged pairs | twins, to the commit |
| --- | --- | --- |
| ten stall for 350 ms, every 2 s | 1,282, which was the end of the move | 13,021 |
| ten freeze for 8 s | 795 | 16,824 |
| ten die, and return after 5 s | 1,455 | 29,015 |
| a whole pair dies | 5,563, and not caught up in 28 s | not reached |

With pairs the lot fell on workers that computed. With twins it fell on all, so only 3 to 6 of each ten struck the one attempt that was left.
The twins were in step for about 2 s. After 14 s six cold workers were left out as slow, which ended one twin, and it never came back. Rebuilding one lost worker took up to 9.5 s, with 180 batches to replay.
After the ten deaths the paired job lost ground, and at the pair's loss it gave up its pairs.

With twins the top merchant was split. The second round's four hops and its stage took 170 of the typical batch's 822 ms, and the owner was still the most blamed worker.

## Wrong guesses

- **That a worker's load on 600 can be tried on 248.** There hedged pairs had a p50 of 81 to 109 ms. The top merchant is 2.4 times as heavy here, and more places make it likelier that one has two slow members.
- **That the rehearsal's speed does not measure a machine.** It is a poor measure of the quick ones, but its slowest tenth were 16% idle later, against 43% for all.
- **That runs with one seed share their digests.** Arrival times are rounded by the phase's length, so logs of different lengths differ by a record in most batches. Give runs the same length, and one plain loop checks them all.

## The answers

1. **Six hops take two fifths of the typical batch, and each waits for a few full machines.** The tail is one place, which has the top merchant on slow machines.
2. **They mostly send.** The remedies, in order: choose and pair machines by their speed, and give the root and a hot key the quickest; send fewer messages; compile less.
3. **Yes, in every stretch but the first minute's median.** Neither is on time.

## The second part: after the remedies

The remedies had been measured [on 170 machines](pairs-on-170-machines.md) only, where the old build was four times as quick as on 600.

1. **Do the gates hold at full size,** with all defaults: for ten calm minutes from the first batch, under each kind of fault, with all 600 computing, and at three times the rate?
2. **Where does the time go now,** beside the limit?
3. **What stands in the way?**

### The runs

1ad32f4c, in the first part's setting but on other machines. The runs, loads and seeds were fixed before the lease. **Every figure is of one run,** and these are all the runs of a lease of 32 minutes, or 340 core-hours.

| run | seed | load |
| --- | --- | --- |
| main | 90417 | all defaults: 600 calm seconds, and then 170 with `single@600+40,stall@643+24,freeze@670,kill@695,pair@735` |
| probe | | `PairProbe` with hedged pairs, on 300 places |
| second | 90418 | `--twin on --spread all`, for 180 s |
| surge | 90419 | 12 million a second for 100 s, with 5% on one merchant from 17 s |

**In each job 512 workers computed, as 256 pairs,** and 88 were spares. The submit came about 75 s after the nodes' start, and the workers rehearsed until then.
From 60 to 600 s of the main run the hosts kept back 0.2% of the median computing worker's time, 2.3% at the 90th percentile and 22% at worst, and 22% of a core from one reader.
That is less than in the first part, but these figures leave out the spares, most of which were chosen for their slowness. The probe ran on all 600 in both leases, and lost 0% at the median and 25% at the 99th percentile in each.

**All 10,507 digests of the readers' rows were the plain loop's,** and so were the manifests of the second run and the surge. The main run's list of 7,700 manifests was cut off when its nodes ended, so they were not checked apart.

### The gates

Times are ms from a record's arrival until the slowest reader has its row.

| | figure | gate | goal |
| --- | --- | --- | --- |
| ten calm minutes | p50 146, p99 275, p99.9 1,372, worst 1,523; 44 of 6,000 batches late | p99 under 400: **held** | p99 200, p99.9 400: **missed** |
| their first minute | p99 1,372; all 44 are in the first 8 s | p99 under 400: **missed** | 200: **missed** |
| the other nine | p50 144, p99 205, p99.9 239, worst 375; none late | | |
| the first output | 7.8 s after the submit, and 7.6 in the second run | 30 s: **held** | |
| all 600 computing | **Not measured:** `--spread all` kept the 88 spares too. | **open** | |
| that run's 3 minutes, on 512 | p50 155, p99 619; the first minute's p99 802 with 85 late; then p99 207 with none | p99 under 400: **missed** | 200: **missed** |
| three times the rate, with 5% on one merchant | The cold start was up to 6.8 s behind, and caught up at 49 s. From 60 s: p50 181, p99 277, and 1 of 400 late. | no growing backlog: **held,** after growing for 20 s | p99 under 400: **missed,** with 6,590 over all. Protected: **held,** though not every pair was in step until 49 s. |
| a worker dies, freezes or stutters every 10 s, four times | none of 430 late, worst 263 | none late: **held** | at 8 million: not run |
| ten stall for 350 ms, twelve times in 24 s | none of 270 late, worst 264 | under 2%: **held** | none over 400: **held** |
| ten freeze for 8 s | none of 250 late, worst 397 | none late: **held,** by 3 ms | |
| ten die | 26 of 400 late, worst 670; the last was read after 14.0 s | none late: **missed** | |
| a whole pair dies, 40 s after those ten | worst 12,938; on time after 24 s, and late again until 30.8 s | 10 s: **missed** | 3 s: **missed** |
| a zone with both leaders; 1,000 workers; a job without pairs | not run, for lack of machine time | **open** | |
| calm, beside twins | Twins are deleted, so only the first part compares them on the same machines. | | |

**Both deaths also break the promise of catching up in 10 s.**

### How long it took, beside the limit

The limit is counted as in the first part: the probe on these machines, and for the rows also the wait for the close and 20 ms. It is the floor of this design's traffic. Adding two p99s makes that figure a little generous to Takt.

| ms, p50 and p99 | close to commit | arrival to rows | late batches |
| --- | --- | --- | --- |
| **the limit** | **52, 75** | **122, 194** | 0 of 114 |
| **main, from 60 to 600 s** | **70, 97** | **144, 205** | 0 of 5,400 |
| second, from 60 to 180 s | 68, 95 | 147, 207 | 0 of 1,200 |
| main, the first minute | 84, 1,281 | 172, 1,372 | 44 of 600 |
| the first part, warm | 326, 1,357 | 442, 1,471 | 248 of 360 |

**A warm batch takes 1.35 times the limit to its commit, and its p99 1.3 times.** They were 6.5 and 25. The first minute's p99 is 17 times.

### The phases

The main run from 60 to 600 s, in ms after the close. The slowest 1% are the mean of 54 batches.

| | typical: half | 90% | last place | last machine | slowest 1%: half | 90% | last place | last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a lane gets the batch | 0 | 0 | 0 | 11 | 0 | 0 | 2 | 70 |
| stage 0: read and decode | 1 | 2 | 3 | 24 | 1 | 3 | 9 | 100 |
| to the cards, hop 1 | 4 | 7 | 8 | 32 | 5 | 9 | 17 | 116 |
| hop 2 | 8 | 13 | 13 | 36 | 10 | 16 | 24 | 121 |
| hop 3 | 13 | 19 | 19 | 41 | 16 | 25 | 31 | 126 |
| hop 4 | 20 | 24 | 24 | 45 | 26 | 32 | 41 | 134 |
| stage 1: cards | 22 | 27 | 28 | 63 | 29 | 36 | 46 | 172 |
| to the merchants, hop 1 | 27 | 32 | 33 | 65 | 36 | 42 | 53 | 175 |
| hop 2 | 32 | 37 | 37 | 67 | 42 | 50 | 59 | 181 |
| hop 3 | 37 | 41 | 41 | 69 | 50 | 58 | 65 | 185 |
| hop 4 | 42 | 47 | 47 | 73 | 59 | 66 | 74 | 195 |
| stage 2: merchants | 44 | 49 | 51 | 85 | 60 | 69 | 82 | 220 |
| split keys' second round, on their helpers | 52 | 59 | 55 | 65 | 72 | 85 | 86 | 129 |
| rows stored | 49 | 57 | 64 | 89 | 67 | 79 | 103 | 229 |
| receipts passed on | 51 | 60 | 70 | 79 | 71 | 88 | 111 | 153 |
| the commit's news heard | 91 | 94 | 95 | 117 | 133 | 139 | 143 | 256 |
| the last reader has the rows | | | 90 | | | | 141 | |

The long tail is now short. From 90% to the last place, storing takes 7 ms, where it took 98. In the slowest 1% the last machine is 126 ms behind the last place, and its partner hides that.

### What the machines did

Percent of a core, on the 512 that computed.

| | warm: mean until 90% had stored, at 57 ms | the whole interval: median | 90% | most | the first 4 s: median |
| --- | --- | --- | --- | --- | --- |
| **computing:** the lane | 4.6 | 3.4 | 4.5 | 8.9 | 9.9 |
| **sending:** the loop | 13.1 | 10.8 | 13.8 | 17.9 | 16.8 |
| **sending:** the tunnel and the rest of the kernel | 19.6 | 17.9 | 22.1 | 27.3 | 19.6 |
| **disk:** its threads, and waits for it | 2.0 | 1.8 | 2.2 | 2.9 | 0.6 |
| the compilers | 0.6 | 0.6 | 0.9 | 1.2 | 34.0 |
| the collector | 0.2 | 0.1 | 0.2 | 0.4 | 0.1 |
| kept back by the host | 1.0 | 0.2 | 2.3 | 21.6 | 11.2 |
| **waiting,** for other places' frames and the next close | 57.6 | 63.7 | 70.7 | 82.6 | 1.8 |

The median worker sent 3.9 MB and 5,400 TCP segments a second, and wrote 1.5 MB. It was 36% busy, and 25% under the probe. **A machine mostly waits, and sends for seven times as long as it computes.**

### Why the last ones were last

The critical path, in ms:

| | warm: typical | slowest 10% | slowest 1% | the first 4 s: typical |
| --- | --- | --- | --- | --- |
| until the lane has the batch, and stage 0 | 4 | 6 | 10 | 241 |
| nine hops | 39 | 46 | 58 | 76 |
| stages 1 and 2, with the second round | 13 | 16 | 21 | 569 |
| the store | 9 | 12 | 14 | 26 |
| receipts | 6 | 7 | 8 | 25 |
| the commit, its news and the readers' fetch | 20 | 26 | 30 | 68 |
| **by cause:** short steps, receipts and readers | 64 | 62 | 61 | 71 |
| a long step on a machine with time to spare, mostly the commit | 22 | 37 | 44 | 32 |
| its host took the core | 3 | 8 | 11 | 55 |
| a machine's core was full | 0 | 3 | 15 | 689 |
| the collector | 0 | 2 | 7 | 0 |
| more work for the lane | 0 | 1 | 2 | 158 |

Warm, no worker but the committers is blamed for as much as 1 ms a batch. The last ones wait for others, hop by hop.

### What stands in the way

1. **The start: cold code on the top merchant's owner.** In the first 4 s the median core is full, with a third of it compiling and a ninth kept back. One worker, which owns the heaviest split key, is blamed for 830 ms of a late batch's 1,200 or so, and the next for 56.
   Its three stages took 140 to 370 ms in each of the first seven batches, and take 7 when warm. Its partner was no quicker. Its optimizing compiler got 8% of the core, where the median one got 30.
   But every core is cold: batch 0 took 528 and 618 ms to its commit with no queue before it. So relieving the owner alone will not give 400 ms.
   In the second run one worker with as busy a lane was blamed for 350 ms, and the next for 43. There, pauses of the collector of 120 to 160 ms also made ten batches late between 14 and 48 s.
2. **A whole pair: the size and age of the replay.** Planning took 0.9 s, the rebuild 11.1, and the backlog 11 more.
   - The place had 64 key groups, but 384 were rebuilt, since [owners of split keys keep no buffers](../../docs/pairs.md#limits). Ten members loaded for 1.6 to 5.8 s, and the slowest had full cores throughout, while those that we sampled of the others were three quarters idle.
   - 310 batches were replayed. Checkpoints count about every 10 s, but the one that began during the repair of the ten deaths took 22 s, and no other had counted 11 s later.
   - The backlog shrank by only a second each second. A member of the top merchant's place had no idle time meanwhile, while the median core was half idle.
   - Two members that had joined since that checkpoint had to join again, and that waits while the job is a second behind. One's partner was still alone at 29 s, when its collector paused it and made batches late again.
3. **A slow machine that is left alone.** After the ten deaths one survivor was 8% idle, while its host kept back 19%. It had been 62% idle at 300 s, with nothing kept back, so no ranking at the start could have known.
   It was on the critical path at the start of all five runs of late batches. Its new partner needed 21 s to get in step, where the nine others took 6 to 11, and copies are paced by the lateness that it caused.
4. **Warm, the hops.** Nine take 4.3 ms each on a network whose round trip is 2 ms, and are more than half of the way to the commit. The probe has the same cost, so only fewer hops or cheaper messages can gain more than a quarter.
5. **At three times the rate, the start again.** In the first 20 s the median core was 36% idle, while three workers of two places were blamed for 3 s of a batch's lag. Two of them had no idle time, lanes at 32 and 40%, and 7 and 9% for the optimizing compiler. So the workers that most need compiled code get it last.

### Wrong guesses

- **That `--spread all` has all workers compute.** With pairs it keeps one worker in seven as a spare, like the default. Our dry run of the scripts had too few workers to show that.
- **That the start and the faults on 170 machines would carry over.** Warm batches did, at 70 ms for 55. But the first minute's p99 went from 440 to 802 and 1,372, ten deaths from no late batch to 26, and a whole pair from 7 s to 31.

### The answers

1. **Warm and calm, yes, and also through single faults, stalls and freezes.** The first minute, ten deaths and a whole pair miss their gates.
2. **In nine hops and the commit,** at 1.35 times the limit.
3. **Cold code at the start, and the replay after a pair's loss.** In both, the owners of split keys have the most to do.

## The third part: with the dry run

Since the second part, a heavy job has a [dry run](../../docs/warm-up.md#the-dry-run) before its clock, a lost pair rebuilds only its own key groups, `--spread all` keeps no spares, and lone members get partners first.
These were measured on 170 machines only, and last time neither the start nor the deaths carried over from there.

1. **Do the first minute, ten deaths and a whole pair now hold their gates** on 600?
2. **What happens in the cases that have never run at this size:** all 600 computing, 1,000 workers, and the loss of a zone?
3. **Where does the time go now, and what stands in the way?**

### The runs

371adcd1, in the first part's setting but on other machines. The runs, loads, seeds and faults were fixed before the lease. **Every figure is of one run,** and these are all the runs of a lease of 41 minutes, or 427 core-hours.

| run | seed | load | computed | kept back from the median and the worst worker | first output |
| --- | --- | --- | --- | --- | --- |
| main | 90417, as before | all defaults: 600 calm seconds, and then 170 with `single@600+40,stall@643+24,freeze@670,kill@695`. At 735 s both members of the top merchant's place die. | 512 | 0.2%, 11% | 19.4 s |
| all | 90521, new | `--twin on --spread all`, for 180 s | 576 | 0.3%, 25% | 25.5 s |
| thousand | 90522, new | 1,000 workers on 500 machines, with heaps of 1,400 MB and otherwise all defaults, for 90 s | 480 | 0.7%, 44% | 23.3 s |
| zone | 90420, new | three zones for 100 s, with `zone@55` | 512, then 341 | 0.4%, 17% before the loss | 19.6 s |
| surge | 90419, as before | 12 million a second for 100 s, with 5% on one merchant from 17 s | 512 | 0.6%, 30% | 27.4 s |
| probe | | `PairProbe` with hedged pairs, on 300 places | | | |

The main run and the surge kept their seeds because the plain loop's digests existed, so they are not untried inputs. Hosts also kept back 27 to 42% of a core from one reader in the main run, in *all* and in *zone*.
The script's `pair@` draws by lot. So we found the top merchant's key group in the overview, and set a timer on each of its two machines. Between 150 and 185 s that took a short command on five workers' machines.
Each run's files were copied while the next one's workers rehearsed.

**All 12,407 digests of the readers' rows were the plain loop's,** and so were all manifests that were listed. The zone's list was taken while the job was behind, and lacks the last 42.

### The gates

Times are ms from a record's arrival until the slowest reader has its row.

| | figure | gate | goal | second part |
| --- | --- | --- | --- | --- |
| ten calm minutes | p50 149, p99 228, p99.9 422, worst 673; 11 of 6,000 batches late | p99 under 400: **held** | p99 200, p99.9 400: **missed** | p99 275 |
| their first minute | p99 422, with 10 late. The other runs had 433, 399 and, over 55 s, 562. | p99 under 400: **missed** | 200: **missed** | 1,372 and 802 |
| the other nine | p50 146, p99 209, p99.9 236, worst 405; one late | | | p99 205 |
| the first output | 19.4 s after the submit, of which the dry run took 12.5 | 30 s: **held** | | 7.8 s |
| all 600 computing | **Not measured:** 576 computed. They had p50 161 and p99 300 over 3 minutes, with 14 of 1,800 late. | p99 under 400: **held on 576** | 200: **missed** | 619 on 512 |
| three times the rate, with 5% on one merchant | Up to 2.9 s behind, and caught up after 35 s but for a few batches. From 60 s: p50 201, p99 398, and 7 of 400 late. | no growing backlog: **held** | p99 under 400: **missed,** with 2,658 over all. Protected: **missed;** it kept its pairs, but some member was out of step from 17 to 48 s and from 77 s. | 6.8 s behind |
| 1,000 workers, of which 480 computed | p50 179, p99 393, worst 703; 14 of 900 late | right, and no growing backlog: **held** | p99 under 400: **held,** by 7 ms | |
| a worker dies, freezes or stutters every 10 s, four times | none of 430 late, worst 344 | none late: **held** | at 8 million: not run | none late |
| ten stall for 350 ms, twelve times in 24 s | none of 270 late, worst 228 | under 2%: **held** | none over 400: **held** | none late |
| ten freeze for 8 s | none of 250 late, worst 335 | none late: **held** | | none late |
| ten die | none of 400 late, worst 323; all in step after 5 s | none late: **held** | | 26 late |
| the top merchant's pair dies, 40 s after those ten | 38 of 350 late, worst 2,798; caught up after 4.0 s | 10 s: **held,** at a good moment | 3 s: **missed** | 31 s, for another pair |
| one of three zones, with both leaders | 448 of 450 late, worst 6,973; **not caught up** when the log ended, 45 s later | 10 s: **missed** | 5 s: **missed** | |
| a job without pairs | not run | **open** | | |

**The zone's loss breaks the promise of catching up in 10 s.**
The pair died just as a checkpoint counted, so its 64 key groups replayed only 54 batches, in 1.5 s. Checkpoints counted every 6 s or so in calm, but during the two repairs up to 29 s of batches were uncovered. A loss then was not timed.

### How long it took, beside the limit

The limit is counted as before: the probe on these machines, and for the rows also the wait for the close and 20 ms.

| ms, p50 and p99 | close to commit | arrival to rows | late batches |
| --- | --- | --- | --- |
| **the limit** | **53, 77** | **123, 196** | 0 of 114 |
| **main, from 60 to 600 s** | **72, 104** | **146, 209** | 1 of 5,400 |
| all, from 60 to 180 s | 75, 126 | 157, 241 | 3 of 1,200 |
| main, the first minute | 79, 289 | 174, 422 | 10 of 600 |
| the second part, warm | 70, 97 | 144, 205 | 0 of 5,400 |
| the second part, the first minute | 84, 1,281 | 172, 1,372 | 44 of 600 |

**A warm batch takes 1.35 times the limit to its commit, at p50 and at p99.** The first minute's p99 is 3.8 times, and was 17.

### The phases

The main run from 60 to 600 s, in ms after the close. The slowest 1% are the mean of 54 batches.

| | typical: half | 90% | last place | last machine | slowest 1%: half | 90% | last place | last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a lane gets the batch | 0 | 0 | 0 | 9 | 0 | 0 | 3 | 41 |
| stage 0: read and decode | 1 | 2 | 3 | 21 | 1 | 3 | 11 | 70 |
| to the cards, hop 1 | 4 | 8 | 9 | 27 | 5 | 10 | 19 | 80 |
| hop 2 | 8 | 14 | 14 | 31 | 11 | 17 | 25 | 84 |
| hop 3 | 14 | 19 | 19 | 35 | 17 | 24 | 35 | 89 |
| hop 4 | 20 | 24 | 25 | 40 | 26 | 33 | 43 | 92 |
| stage 1: cards | 22 | 27 | 29 | 56 | 28 | 37 | 47 | 116 |
| to the merchants, hop 1 | 28 | 32 | 33 | 58 | 37 | 45 | 53 | 123 |
| hop 2 | 32 | 37 | 37 | 60 | 45 | 52 | 58 | 127 |
| hop 3 | 37 | 42 | 42 | 62 | 52 | 59 | 63 | 133 |
| hop 4 | 42 | 47 | 47 | 66 | 59 | 66 | 70 | 136 |
| stage 2: merchants | 44 | 49 | 50 | 76 | 61 | 68 | 76 | 154 |
| split keys' second round, on their helpers | 50 | 57 | 55 | 66 | 69 | 77 | 78 | 106 |
| rows stored | 50 | 58 | 65 | 83 | 69 | 79 | 101 | 171 |
| receipts passed on | 53 | 61 | 72 | 78 | 72 | 84 | 114 | 156 |
| the commit's news heard | 90 | 94 | 95 | 112 | 138 | 146 | 148 | 216 |
| the last reader has the rows | | | 91 | | | | 145 | |

The typical batch is within 2 ms of the second part's at the last place. From 90% to the last place, storing takes 7 ms.

### What the machines did

Percent of a core, on the 512 that computed.

| | warm: mean until 90% had stored, at 58 ms | the whole interval: median | 90% | most | the first 4 s: median | the same in the second part |
| --- | --- | --- | --- | --- | --- | --- |
| **computing:** the lane | 5.0 | 3.7 | 4.7 | 6.4 | 3.8 | 9.9 |
| **sending:** the loop | 14.7 | 11.6 | 14.5 | 18.5 | 11.9 | 16.8 |
| **sending:** the tunnel and the rest of the kernel | 21.8 | 19.6 | 23.7 | 28.8 | 15.5 | 19.6 |
| **disk:** its threads, and waits for it | 2.4 | 2.1 | 2.5 | 3.9 | 1.1 | 0.6 |
| the compilers | 0.8 | 0.7 | 1.0 | 1.6 | 7.0 | 34.0 |
| the collector | 0.1 | 0.1 | 0.2 | 0.5 | 0.0 | 0.1 |
| kept back by the host | 0.8 | 0.2 | 2.2 | 11.2 | 0.2 | 11.2 |
| **waiting,** for other places' frames and the next close | 53.1 | 60.3 | 67.6 | 75.2 | 57.8 | 1.8 |

**The workers are now warm at batch 0,** which was committed after 86 to 134 ms in the four runs at 4 million, where it took 528 and 618.
The median worker sent 4.7 MB and 6,200 TCP segments a second, and wrote 1.9 MB. That is a fifth and a quarter more than before, probably since checkpoints are more frequent.

### Why the last ones were last

The critical path, in ms:

| | warm: typical | slowest 10% | slowest 1% | the first 4 s: slowest 10% |
| --- | --- | --- | --- | --- |
| until the lane has the batch, and stage 0 | 4 | 7 | 9 | 6 |
| nine hops | 40 | 45 | 56 | 46 |
| stages 1 and 2, with the second round | 11 | 14 | 18 | 13 |
| the store | 10 | 15 | 19 | 21 |
| receipts | 8 | 9 | 12 | 10 |
| the commit, its news and the readers' fetch | 19 | 27 | 31 | 205 |
| **by cause:** short steps, receipts and readers | 67 | 65 | 66 | 131 |
| a long step on a machine with time to spare, mostly the commit | 22 | 39 | 41 | 158 |
| its host took the core | 2 | 7 | 20 | 0 |
| a machine's core was full | 1 | 4 | 14 | 12 |
| the collector | 0 | 2 | 4 | 0 |

Warm, no worker but the committers is blamed for more than 1.3 ms a batch. The top merchant's owner no longer stands out.

### What stands in the way

1. **A zone's loss leaves the job unhedged, on machines that are too uneven for that.** No pair was lost, and the next coordinator took the attempt over after 2 s. But 171 of 256 places had one member, so every hop waited for the slowest of them.
   - For 28 s the job was 1 to 4 s behind. The median core was 40% idle, yet full cores were blamed for 1 s of the typical batch. The eight most blamed workers lost up to 20% to their hosts, and no single one decided it.
   - The lost members were dropped only after 5 to 8 s, and until then the status said `protected`.
   - No member joins from a lag of 1 s. So of 59 spares that were left, four had begun to join by 25 s after the loss.
   - The job was briefly near its schedule at 28 s, and about 40 joins began at once. As they stepped in, it fell 6 to 7 s behind, while the median core was 62% idle. Most blamed were a lone member whose host kept back 22%, and a joiner whose code was still being compiled. Why its partner did not hide that one is not traced.
2. **The first batches' way from the commit to the readers.** In each run at 4 million the first two to nine batches were late, though committed within 140 ms. The last reader learnt of batch 0 only 0.2 to 0.4 s after that.
   The dry run commits and stores nothing, so it does not warm that way. We have not divided the delay between the committer, the metastore, the coordinator and the readers.
3. **Partners pause for the collector together.** They allocate alike, so a pair does not hide it. Eight of the main run's ten early late batches followed batch 276, in which both members of one place paused for 160 and 190 ms. The same happened in *all* at batch 234.
   While the log touches every card, up to 48 workers in 5 s have pauses of 60 ms or more. Making partners' young generations differ in size might part them, and is untried.
4. **`--spread all` rounds down.** Places must be a product of small numbers, so 300 become 294 and then 288 if any workers are left out. The dry run had 588 workers and the job 576. Probably some were left out as starved; no event says so.
5. **Warm, the hops,** as before: nine take 40 of the 72 ms to the commit.
6. **At three times the rate, full cores.** The dry run's last round still had batches of 345 ms. In the first 20 s, 58 to 86 workers were under 15% idle, and from 60 s four or five. The first batches were committed after 0.1 s, and read after 2.6.

### Wrong guesses

- **That warm workers would make the first minute hold,** as they did in four runs on 170 machines. It came within 22 ms, and what is left is in the readers' way and the collector.
- **That a zone's loss would be like that on 170 machines,** where the worst batch took 1.1 s.
- **That the plain loop needs 100 bytes a card.** With half of the memory allowed, one took 55 GB, and two at once stalled the machine. `digests.py` now sizes its heap.

### The answers

1. **Ten deaths and a whole pair hold. The first minute misses,** at 422 ms.
2. **1,000 workers hold, and so do 576 that compute. A zone's loss is not caught up in 45 s.**
3. **Warm, in nine hops and the commit.** In the way are lone members after a zone's loss, the first batches' way to the readers, and partners that collect together.
