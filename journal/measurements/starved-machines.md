# What makes a large cluster's batches late

**Problem.** On 600 one-core VMs a batch took 89 ms from close to commit, where a program with no job took 32, and about one
batch in each half minute was over 400 ms. Catch-up counts until the last late batch, so those strays turned 4 s into 30.
We had five suspects and no evidence, since a manifest names only its batch's longest step.

## Following the slowest path

A throwaway patch had each worker log, for every wait, when it began and ended, which frame came last, and when that was
sent. Walking back from the commit gives the one chain of steps that a batch waited for. Each machine also logged its
collections, and each second its CPU and stolen time.

270 VMs at 16769ce, 2 million events a second with a tenth on one merchant, for 180 s. Close to commit was 85 ms at the
median, 178 at p99 and 242 at worst, so this size shows what 600 do. A quarter of the workers ran with the quick compiler
alone, and the busiest lanes fell on some of them, which inflates the last stage.

| step | a typical worker | mean on the slowest path, 90 batches |
| --- | --- | --- |
| starting | 0.1 ms | 3.8 ms |
| the source's stage | 0.7 ms | 6.2 ms |
| a hop; there are eight | 2 ms | 6.2 ms |
| the cards' stage | | 6.6 ms |
| the merchants' stage | | 12 ms |
| storing the output | | 10 ms |
| the tree | | 5 ms |

**No step is slow. Each is the worst of 270,** and the worst were mostly the same few:

- **Five machines lost 20 to 26% of every second to their hosts, for the whole run.** The median lost 0.6%. They were on
  the slowest path for a fifth of its time, and in about half of the batches over 150 ms. A dozen more lost 10% for a minute or two.
- **A stalled link cost two waits.** The second shuffle's frame had gone into the same link before the first was asked for, and was
  then asked for after another 20 ms or more. Detours of 50 to 80 ms are in half of the slow batches.
- **A worker's first three collections take 87, 60 and 26 ms** at the median, and later ones 5. On 40 VMs they explained all
  but one batch over 100 ms. They are over after about 100 s of a job.

On one machine we then found that the metastore's members stopped for a full collection
[every 26 to 38 s](../decisions/metastore.md), and that each checkpoint's index took 14 to 30 ms of the committer's loop.

## What we changed

| change | evidence |
| --- | --- |
| A job leaves starved machines out of its routes. | The drill on 600, with six machines 2.5 times slower: close to commit 51 ms with them and 33 without. Leaving out 24 sound ones cost 1 ms. |
| A detour also carries what followed the missed frame. | A cut link, simulated: 53 ms before, 31 after. |
| The index goes up the tree encoded, and the committer encodes its blocks on a thread of their own. | Not timed by itself. |

**Why stolen time is the signal.** It told the five from the median by 40 times. How often a worker's frame came last did so by 2
times, and the mean time of its incoming frames by 2 to 3, with sound workers among them. It misses a machine that is
slow for another reason; such a one only loses key groups. It counts as a share of the time that was wanted, so a
worker's start gives a figure before any job, and leaving it out of a new job costs no pause.

**Why not take only their load.** Their lanes took 2% of the core. The rest is messages, and every worker has the same number.

## The next run on 600

Other VMs each time, one run each, with every digest checked. The second also has the metastore's new collector and spare
members, and checkpoints every 5 to 10 s.

| | 52f0b2d | dd3dc6b |
| --- | --- | --- |
| close to commit, p50 and p99 | 89, 217 ms | 54, 165 ms |
| latency, p99 and worst | 304, 575 ms | 257, 406 ms |
| late batches without a fault | one in 30 s | one in 355 s |
| the backlog after a kill, a freeze, a mute worker, ten frozen | 3.2, 4.1, 6.2, 5.1 s | 1.5, 3.1, 3.3, 2.7 s |
| the highest rate under 400 ms | 12 million | 16 million |
| a refit's iteration | 65 ms | 43 ms |
| the bare program, p50 and p99 | 32, 145 ms, on other VMs | 37, 184 ms |

**This does not show what leaving machines out gains.** The second cluster had one or two machines above the mark, where the 270
had five, and only one was left out. Much of the median's fall may be better hosts. Old and new never ran in turn on one
large cluster.

Our p99 is now below the bare program's on the same machines, though that ran for only 25 s. Of the 68 batches over 150 ms, 58
waited longest for a frame, spread over many workers. So what is left of the tail is mostly the network's.

## On one machine

Whether all of that, and the new rule for checkpoints, cost a small cluster anything. Old and new ran in turn on 16 cores, with
the answers not checked.

| `benchmarks/figure` | 16769ce | new |
| --- | --- | --- |
| `unpaced`, million events a second, at d7b31d4 | 23.1, 24.5, 25.8 | 26.5, 26.2, 29.1 |
| `steady` for 180 s, p99 in ms, at bce0ac7 | 229, 217, 239 | 224, 433, 267 |
| the same for 90 s | 187, 222, 231 | 200, 220, 270 |

The host kept back 105 s of CPU time in the run of 433 ms, and 49 s in that of 217. Without those two, the mean p99 is 222 ms
before and 236 after, inside the spread of either. So a small loss is possible, and not shown. The first thing to try would be
0a3eff1, since which a checkpoint gives way to the job for less long. The unpaced runs all got faster as the host did, so they
show only that nothing was lost.

## Tried beside it, and not kept

Each on a quarter of the 270 workers.

| flags | user CPU when warm | the optimizing compiler, second 65 to 240 | collections after 120 s, median |
| --- | --- | --- | --- |
| the default | 12.1% | 4 to 6% | 5 ms |
| no object recycling in Netty, and survivors promoted at once | 11.5% | 4 to 5% | 10 ms |
| less inlining | 12.4% | 1 to 2% | 4 ms |
| the quick compiler alone | 18.1% | none | 4 ms |

Less inlining looks free here, but one busy lane ran at 1.5 to 1.7 million events a second with it, and at 2.4 without.

## Wrong guesses

- **That the starved machines change every half minute,** so that leaving them out would be useless. Most that lose 10% do. The
  worst do not.
- **That the messages' code could be made much cheaper.** A profile of the loop is flat, and TLS is 7% of it.
- **That hubs would help.** By arithmetic, 48 hubs cut the frames from 9,600 to 1,776, but put three times as many on the slowest path.

## Not tried

Running a light job on fewer workers than the cluster has: 96 had a p99 of 212 ms. Keeping a link that stalls often on two
paths for minutes; about half of the stalls were repeats on the same link.
