# The JVM on 600 one-core machines

**Problem.** On 600 VMs a batch waits at every hop for the slowest worker of that moment. The job's own work is 2% of a
core there. What matters is whatever takes the only core away from any one worker: the host, the compiler or the collector.
[Shuffle routing](shuffle-routing.md) covers the messages.

All figures are from VMs on shared hosts. In any 10 s, 13 to 35 of the 600 lost over a tenth of their core to the host,
and up to four lost over 30%. Most changed about every half minute; [the worst stay](../measurements/starved-machines.md).

## The compiler

Code that is being profiled runs about four times slower than finished code. A slow machine is saturated by that, its
optimizing compiler gets no time, and so it stays slow: one of 24 held a cold job back for 35 s.

24 workers, a million events a second from a cold start, at 4b458c3. The first two columns are three runs in turn; the others
are medians of four workers that ran side by side.

| flags | on time after | worst delay | the optimizing compiler, first 20 s | lane and store threads, warm |
| --- | --- | --- | --- | --- |
| the default, with the compiler at a low priority | 18.5, 18.6, 18.5 s | 3.7 to 4.1 s | 25% | 4% |
| less inlining (`MaxInlineLevel=4`, `FreqInlineSize=100`, `InlineSmallCode=600`) | 14.4, 17.9, 19.2 s | 3.1 to 4.6 s | 13% | 4% |
| the quick compiler alone (`TieredStopAtLevel=1`) | 9.4, 17.5, 7.0 s | 1.8 to 2.1 s | none | 8.5% |

The second run of each of the last two was on time sooner, after 14.1 and 4.8 s, and then had a late batch again.

We kept the default. The quick compiler halves a lane's speed for good, and the hottest merchant's lane sets both the
highest rate and the longest rebuild. Less inlining left that lane's small methods as calls. Holding methods back from
profiling (`Tier3DelayOn=0`), profiling no branches, and keeping Netty and the engine from the optimizing compiler made
no difference or a worse one. **The price is the cold start:** 600 workers are late for their first 37 s.

## The collector

At bbe7081 a batch took 92 ms at the median from close to commit, and the bare program's 32. A worker spent under 1% of its
time collecting, which looks like nothing. Among 600 it means that about four are paused at any moment.

- Kept parcels were 1,200 small objects' worth a batch, and lived just long enough to be copied twice. They are now one
  buffer a stage.
- The heap began at three times the young generation, 120 MB. With half of that live, G1 marked without rest whenever a
  lane allocated quickly. The worker that rebuilt the hottest merchant gave the collector up to 28% of its core.
- So a worker of one core now has 192 MB for new objects. An idle one collects after 24 MB, so that it does not touch it all.

30 workers with 120 lanes, which makes about as many parcels a worker as 600 have; one run each:

| | a pause every | pauses | close to commit, p50 |
| --- | --- | --- | --- |
| before | 3 to 7 s | 7 to 45 ms, and 16 to 26 for each marking | 31 ms |
| after (6021f08) | 22 to 28 s | 4 to 19 ms; the first two 59 to 98 ms | 21 ms |

The two changes were measured together.

## Three runs on 600

The main job, each time on new VMs, so the hosts differ too.

| commit | on schedule after | close to commit when warm, p50 and p99 | the hottest merchant's worker frozen | a refit's iteration |
| --- | --- | --- | --- | --- |
| a06466b: a square grid | 90 s | 127 and 400 ms, over 20 s | | |
| bbe7081: four hops, with less inlining | 15 s | p50 92 ms | 15.9 s, replaying 162 batches | 47 ms |
| 52f0b2d: the collector's changes, and the default compiler | 37 s | 89 and 217 ms | 4.1 s, replaying 52 | 65 ms |

Only the last run's digests were checked; the second's recording was lost. The rebuild took 32 ms a batch before and 16
after. **The median did not move,** so the collector was not what stands between our 89 ms and the bare program's 32. [Tracing the
slowest path](../measurements/starved-machines.md) later showed what does. Why the refit got slower is not known.

## Wrong guesses

- **That 96 machines would predict 600.** They had no machine slow enough, and a third as many frames each.
- **That decoding 600 tiny parcels at each hop was the cost.** It is a sixth of the process, and 2% of the core.
- **That 1,000 workers were only more of the same.** One did not start: eight JVMs began at once on its machine, one
  warned on stdout about its counters' file, and the start script took the warning for a flag (52f0b2d).

## Not tried

Warming the compiler up before a job comes ([done later](warm-up.md)). A second copy of the hottest key group that is kept up to date.
