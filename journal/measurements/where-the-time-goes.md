# Where the time goes on 600 machines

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

# The second part: after the remedies

## The questions

The remedies have been measured [on 170 machines](pairs-on-170-machines.md) only, where the old build was four times as quick as on 600.

1. **Do the gates hold at full size,** with all defaults: for ten calm minutes from the first batch, under each kind of fault, with all 600 computing, and at three times the rate?
2. **Where does the time go now,** beside the limit?
3. **What stands in the way?**

The runs, their order, loads and seeds were fixed before the lease.
