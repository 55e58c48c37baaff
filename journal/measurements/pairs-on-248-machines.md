# Twins and pairs on 248 one-core machines

## The questions

On 256 machines 2b5a7ad3 was late for its first 38 s, never started its twin, and then had a p99 of 695 ms. Since then frames go by range, both copies start before the clock, and pairs exist behind a switch.
One machine has neither the cores nor a network to try that on.

1. **Is the job on time from its first batch, and protected?** How long does the first output take, beside 2b5a7ad3 on the same machines?
2. **Twins, hedged pairs or eager pairs?** Calm, while ten workers stall for 350 ms every 2 s, while ten freeze or die, and when a whole pair dies.
3. **What makes the batches that are still late?**

The cluster is as large as that of the earlier run, less eight workers: above 256 machines in all, this network delays the first packet on a link that has been idle.
Half as many would put each twin on a grid of two hops, where 600 have four.

## The setting

248 workers of one core and 4 GiB, three machines of 2 cores for the metastore and two coordinators, and four readers of 4 cores that shared the rows. All were virtual AMD EPYC machines with Java 25 and TLS, on a network that is tunnelled through their own cores, with a round trip of 2 ms.
Each run had new processes and empty disks, and its job was submitted 65 s after they started. The log had 600 partitions and a new seed, and first touched every card at the full rate.

There were two loads. **The full load** is the earlier run's: 4 million events a second and 100 million cards, so a worker has 2.4 times its load on 600. **The share** is a worker's load on 600: 1.65 million a second and 82.5 million cards.
Its top merchant is smaller in proportion, though, which flatters it.

**Every figure is of one run,** and these are all the runs, in one lease of 44 minutes. The hosts were busier than in the earlier run. In calm stretches they kept back 1 to 3% of the median worker's time, 5 to 15% at the 90th percentile, and 16 to 54% at worst.
In a paired job's first 10 s, when all machines were busy, they kept back 11 to 15% of the median one's. A fixed loop took from 37 to 123 ms on them, and 86 at the median. Our samplers took about 2% of each core.

Faults came by each machine's own clock, from 90 s at the full load and from 70 s at the share. They struck workers by lot, but no whole pair. Ten stalled for 350 ms every 2 s, 15 times. Then ten froze for 8 s. Then ten were killed, and started again after 5 s.
Last, a whole pair was killed, or two workers by lot where there were no pairs. A stretch's percentiles take arrivals as even within a batch.

**Every digest was right.** One run of each log was checked against the plain loop, and the others against that one.

## The full load

| | 2b5a7ad3 | twins, 3223d4fc | hedged, 3223d4fc | twins, 03d9843d |
| --- | --- | --- | --- | --- |
| workers that computed | 127, then 241 | 128 + 119, soon 127 alone | 240, for a time 173 | 126 + 119, soon 115 alone |
| first output | 10 s | 5.2 s | 5.0 s | 4.7 s |
| late in the first minute, of 600 | 477 | 587 | 587 | 525 |
| its worst row | 12.1 s | 7.3 s | 4.7 s | 10.0 s |
| 60 to 90 s: rows, p50 and p99 in ms | 251, 558 | 296, 631 | 1,763, 3,021 | 260, 950 |
| protected | never | for moments | from 55 to 61 s, and 104 to 127 | from 3 to 13 s |
| stalls: late of 320, and the worst row | | 267, 2.2 s | 193, 2.2 s | |
| ten frozen: late of 250 | | 209, 3.9 s | 245, 8.8 s | |
| ten killed: late of 350 | | 324, 6.7 s | 350, 12.4 s | |
| two killed: late of 250 | | 250, 6.6 s | 248, 6.9 s | |

After the freeze neither job had a second copy again. The first and last columns ran for 90 s with no fault, and the last has a [changed rehearsal](#a-rehearsal-that-gives-way). Eager pairs were not run at this load.

One more run had hedged pairs at 3223d4fc with the quick compiler alone. It stayed 2 to 3 s behind until the faults, and was 23 s behind when it was ended. Its readers' recordings were lost, so only the digests of its 1,885 commits were checked.

## The share

| | twins, 3d1ec743 | eager, 3d1ec743 | hedged, 3d1ec743 | hedged, 03d9843d | gate |
| --- | --- | --- | --- | --- | --- |
| workers that computed | 126 + 119 | 240 | 240 | 240 | |
| first output | 3.4 s | 5.5 s | 5.3 s | 5.6 s | 30 s |
| first minute: late of 600, and the worst row | 409, 4.5 s | 334, 2.5 s | 161, 1.9 s | 149, 2.3 s | p99 400 ms |
| protected | not from 10 to 45 s | for good from 33 s | from 7 s | from 9 s | |
| 60 to 70 s: close to commit, p50 and p99 | 138, 315 | 134, 326 | 81, 212 | 109, 183 | |
| the same, to the rows | 224, 452 | 235, 463 | 182, 437 | 194, **297** | |
| stalls: late of 320, and the worst row | 77, 904 ms | 71, 845 ms | 17, 703 ms | **0**, 391 ms | 6 |
| ten frozen: late of 250 | 82, 3.4 s | 47, 636 ms | 31, 942 ms | 44, 662 ms | 0 |
| ten killed: late of 350 | 40, 2.3 s | 101, 981 ms | 73, 993 ms | 64, 924 ms | 0 |
| a pair, or two: the worst row, and the last late batch | 7.2 s, 24 s | 3.1 s, 10.2 s | 3.1 s, 13.8 s | 2.3 s, **9.1 s** | 10 s |

The calm stretch has only 100 batches. The last column differs from the one before in several ways: a hedge goes through the receiver's own partner and waits 40 ms at most, joins are paced, and it has the changed rehearsal.
One reader was starved during the run before, and alone made most of that run's late batches between 30 and 105 s. So the fall from 17 to 0 is not all ours: 14 of the 17 were in a row, with commits up to 531 ms after their close.

## The floor

`PairProbe` sends the same traffic with no job, and ran on the same machines. Times are ms from the close to the last receipt, as p50 and p99 of 77 batches.

| | the share | the full load | over 300 ms while ten stop for 3 s |
| --- | --- | --- | --- |
| one attempt | 68, 326 | 74, 543 | |
| twins | 55, 186 | 64, 294 | 31 |
| hedged | 42, 56 | 50, 168 | 0 |
| eager | 34, 51 | 43, 65 | 0 |

So on these machines only pairs leave room under 400 ms. Takt's hedged pairs take two to three times the floor. Eager ones win in the probe and lose in Takt, probably since Takt's machines have less time to spare: the probe left them 70% idle, and Takt 45%.

## What makes batches late

In order of the batches that each cost:

1. **Cold code, on every machine at once.** In a paired job's first 10 s the median worker had no idle time at either load. The optimizing compiler took 26 to 31% of its core, and still 12 to 15% between 30 and 60 s. That is about 12 s of compiling, after 12 s of it in the rehearsal.
   A lane took two to three times its later share, and the loop half as much again.
2. **A slow machine never gets warm.** Its core is full, so its compiler, which has a low priority, gets 5 to 15% of it. About twenty machines were in that state in run after run, and had rehearsed the fewest batches. By the fixed loop they were only middling.
   At the full load they held one twin back for a minute. One member of an eager pair lagged with a full lane for 150 s.
3. **Our own remedies.** Within 14 s of the start, every job with twins lost a copy, since cold workers were left out as slow: once eleven of them, and twice in both twins at once. Key groups were moved for a lane that was only cold, which took the partners from 67 of 120 places (mended in a6b2579c).
   Once the lone survivor of a place was left out, and the job then gave its pairs up for good. Workers that had just restarted caused four attempts in 6 s, which took the lag from 6 to 12 s.
4. **The partner of a slow or lost member.** At 3223d4fc the three workers that were blamed most were the partners of three of the slowest, and the first sent 24 MB a second where the median sent 9.
   At 03d9843d most late batches after ten losses are still blamed on lone members on slow machines. Those that we looked at sent 11 to 14 MB a second in place of 3, and some waited 17 s for a partner, with eight spares for ten losses. We did not find out what those bytes are.
5. **Messages, more than bytes.** A warm worker's loop took 10 to 11% of its core at 3 MB a second, and 13.5% at 9. Its lane took 2.5 and 5%. With the kernel and the tunnel the machine was 42 to 59% busy.
6. **The top merchant,** at the full load. Going by the loads it was not split, and its lane took 18 to 63% of the time, by the machine. With the quick compiler alone, that one place held the job 2 s behind while the median worker was half idle.
7. **The collector,** a little. A worker paused about every 30 s, for 15 to 40 ms at the median and seldom over 100. Pairs hide that until a member is alone.

Checkpoints followed each other without a gap, one every 12 s. At the full load the workers wrote about 500 MB a second to their disks, of which three copies of the rows are 85. We did not run without them, so their share of the tail is not known.
The metastore was the longest step of at most 6 late batches in any run.

## A rehearsal that gives way

The slowest machines spent half of their rehearsal in its first heavy round, which they could not keep up with, and so never reached the rest that is meant for the compiler.
The commit "Keep a slow machine from spending its rehearsal in one round" ended a round after 5 s, halved the heavy rounds' rate, and rested for as long as a round had taken. The runs of 03d9843d have it.

The machine at the 5th percentile then compiled for 9.6 and 9.8 s before the job, where it had 8.0 to 8.9. **No start was better:** the worst rows took 10.0 s in place of 7.3 with twins, and 2.3 in place of 1.9 with hedged pairs.
Other changes lay between those runs, so it is not shown to do harm either. We took it back. The job's own start needs 12 s of compiling, and a second more of it beforehand does not matter.

## Wrong guesses

- **That the top merchant's owner alone made the slow start.** The start is late at the share too, where that merchant is small.
- **That the quick compiler alone would spare the start.** It left the median worker half idle from the first second, and the busiest too slow for good.
- **That the rehearsal's speed measures a machine,** and could choose the workers. It ranged over fifty-fold, on machines that differ three-fold.

## The answers

1. **No.** The job is late from its first batch in every mode. With the defaults it is no better than 2b5a7ad3, except that its first output comes sooner and its worst row is less late.
2. **Hedged pairs,** at a worker's load on 600. They meet the gates of calm, of stalls and of a whole pair, in one run, and miss those of ten losses. At 2.4 times that load, before their last changes, they were worse than twins.
3. **Cold code first,** and then lone members. Next to try: leave no cold worker out, keep a full core from starving its compiler, replace a member that lags by a spare, and trace what a lone member sends.
