# The remedies, on 170 machines

## The questions

[On 600 machines](where-the-time-goes.md) batches waited for pairs of slow machines, for the top merchant's place and for cold code. Since then machines are ranked and paired by speed, a split key's second round is one hop,
a batch has fewer messages, and a worker on one core compiles less.

1. **Is the job now on time from its first batch,** at a worker's load on 600 and with the top merchant of full size?
2. **Does it stay so under each kind of fault?**
3. **What is on the critical path now?**

## The setting

170 workers of one core, and three servers and three readers of 2 cores, otherwise as on 600. The load was a place's on 600: 1.125 million events a second and 56 million cards.
`merchant_zipf` 1.26 made the top merchant as heavy as at full size, with 260,000 a second. The job had 75 places in three hops of 5, 5 and 3, where 600 workers have four hops, and 20 spares. We asked for a grid to get four, but 75 has only three factors.

**Every figure is of one run,** and these are all the runs of one lease of 30 minutes, or 91 core-hours. **These hosts were calmer than the 600:** they kept back 0.3% of the median worker's time, and 1.4% at the 90th percentile, against 2 and 12.

**Every digest was the plain loop's.** Run 5 ended too late for its readers to record, so only its 410 manifests were checked.

| run | commit | what differs |
| --- | --- | --- |
| 1 | 6a6f9700 | all faults but a zone's |
| 2 | 5a64d888 | three zones, of which one is lost; odd workers inline as much as before |
| 3 | 91bcb733 | three times the load |
| 4 | a90711c5 | a lone missing frame is hedged after 10 ms, however slow its sender usually is; two flight recordings |
| 5 | 91bcb733 | two workers on each machine, with `--spread all` and so without pairs |
| 6 | e53e70ba | the build of the runs on 600, with hedged pairs on 81 places; then the probe |
| 7 | 1e24c891 | three zones, stalls and a zone's loss; a new job's window is open from its start, and readers rehearse |
| 8 | 1e24c891 | two workers on each machine, with the defaults. It never started: we had made the log too short for `takt bench`. |

## Calm

| ms | the probe | old: run 6 | run 1 | run 2 | run 4 | run 7 |
| --- | --- | --- | --- | --- | --- | --- |
| 40 to 74 s: close to commit, p50 | 38 | 84 | 56 | 57 | 55 | |
| p90 | 49 | 131 | 91 | 97 | 79 | |
| p99 | 58 | 195 | 123 | 142 | 104 | |
| arrival to rows, p50 and p99 | | 163, 295 | 131, 228 | 135, 240 | 128, 206 | |
| the median core's idle share | 78% | 56% | 65% | 64% | 65% | |
| the first minute: late of 600 | | 90 | 18 | 18 | 13 | 12 |
| its p99 and its worst row | | 2,642, 2,960 | 672, 993 | 892, 1,320 | 699, 1,069 | 440, 675 |
| the first output, s | | 6.3 | 5.5 | 5.3 | 6.2 | 4.6 |

**A warm batch takes 1.45 times the limit to its commit, and its p99 1.8 times.** But the old build was four times as quick here as on 600. So size and busier hosts made most of that table, and these runs prove nothing for 600.

Run 7 had stalls from 35 s on, so it has no calm figures.

The phases of run 1, from 40 to 80 s, in ms after the close:

| | typical: half | 90% | last place | last machine | slowest 1%: half | 90% | last place | last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| stage 0 | 2 | 3 | 3 | 10 | 2 | 7 | 6 | 44 |
| three hops to the cards | 16 | 22 | 18 | 29 | 38 | 51 | 49 | 66 |
| stage 1 | 18 | 25 | 21 | 34 | 42 | 57 | 54 | 76 |
| three hops to the merchants | 35 | 40 | 34 | 47 | 79 | 94 | 90 | 121 |
| stage 2, with the hot keys' round | 39 | 48 | 42 | 56 | 86 | 106 | 102 | 152 |
| rows stored | 44 | 51 | 51 | 58 | 91 | 110 | 117 | 154 |
| receipts passed on | 44 | 52 | 55 | | 94 | 111 | 120 | |
| the last reader has the rows | | | 70 | | | | 160 | |

Until 90% had stored their rows, which took 50 ms, a machine computed for 6% of the time, sent for 34% (the loop 14, the tunnel and kernel 20), was on disk for 2%, compiled for 3% and waited for other places for 55%.
The typical critical path has 24 ms of links, 16 of stages, 10 for the store, 4 for receipts and 15 from the commit to the readers. No worker stands out any more. In the slowest 10%, most of the extra time is a long step on a machine with time to spare, or the host's.

## What single changes gained

- **Less inlining on one core,** odd against even workers in run 2. The optimizing compiler took 20% of the core in place of 44 from 3 to 10 s, 9 in place of 26 until 30 s, and 3 in place of 9 after that. The loop and the lane take 5% longer for it.
- **The earlier hedge,** run 4 against runs 1 and 2: p90 79 ms for 91 and 97, and p99 104 for 123 and 142, with no more CPU time.
- **A clock that waits for the compilers** (6740a9e8) was in run 4, whose start was much as before. Its trace showed why: no lane got batch 1 until the news of batch 0's commit had come, 419 ms after that batch's close.
- **An open window, with a quick compiler at full priority and rehearsed readers,** together in run 7: the worst row took 675 ms for 1,069, and the first minute's p99 was 440 for 699.

## Faults

| late batches, and the worst row | run 1 | run 2 | run 7 | gate |
| --- | --- | --- | --- | --- |
| one dies, freezes or stutters, every 10 s | 0 of 320, 294 ms | | | 0 |
| ten stall for 350 ms, every 2 s | 2 of 230, 517 ms | | 0 of 400, 380 ms | 2% |
| ten freeze | 0 of 250, 350 ms | | | 0 |
| ten die | 0 of 350, 367 ms | | | 0 |
| a whole pair | 5.7 s, caught up in 7.2 | | | 10 s |
| a zone and both leaders | | 104 of 350, 1.3 s; **not settled in 35 s** | 46 of 350, 1.4 s; on time after 4.5 s, but **late again** at 10, 12 and 35 s | 10 s |

- The two late batches among the stalls had one cause. A member's source stalled, and so did its own partner, 5 ms after that had the frame. The member did not get it from the source's partner in 320 ms. Run 7 has the remedy, 8d2f8b6b.
- The whole pair cost 0.3 s to plan, 4 s to replay 174 batches, and 0.9 s for a first hop.
- The zone's loss itself cost 1.1 s and no attempt. But 40 places stayed without a partner, some of them on slow machines, and the repair of blocks nearly quadrupled the writes to disk.

## Pushed further

- **Three times the load,** with 600,000 more a second for one merchant, had no growing backlog and stayed protected. From 20 to 50 s a batch took 132 ms to its commit, and the slowest 1% 338. The median core was half idle. The first 10 s were late, by up to 2 s.
  At 53 s we copied files to all machines, which took their cores for about a second. That made 10 s of batches late, by up to 2.8 s.
- **Two workers on each core, without pairs,** ran 45 s behind. Two rehearsals on one core leave both cold, some 40 workers were declared down during them, and the coordinators changed their leader twice. With pairs it is not measured.

## The answers

1. **Not quite.** The first 12 batches are late, and the first minute's p99 is 440 ms. Each stage's first run takes the median worker about five times as long as its third,
   and the optimizing compiler takes a quarter to a third of each full core meanwhile.
2. **Yes, but for a zone.** After its loss half of the places are alone, and slow machines make a batch late now and then.
3. **Links, then stages, then the commit's news.** What stands in the way of the limit is the cost of a message: a machine still sends for eight times as long as it computes.
