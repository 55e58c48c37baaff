# Hundreds of one-core machines

## The question

On [a hundred](hundred-machines.md#the-seventh-question), the synthetic job keeps its promise, and keeps up with ten times a worker's share of the goal's load. But a grid of 600 has 2.5 times the messages for each worker,
every batch waits for the slowest of six times as many hosts, and one coordinator hears them all. That is where 721f7938 collapsed, and the simulator [does not show it](simulator-costs.md).

**Do 600 hold 4 million a second under 400 ms, catch up within 10 s through a fault every 13 s at 8 million with a hot merchant, and at which rate do they fall behind?**

No more than 500 machines could be had, so we ask it of 484 workers, a grid of 22 by 22. At the same rates each has a quarter more load than one of 600.

## The runs

c5e451cf with TLS, 600 partitions and 200 million cards. Eight readers of 4 cores shared the rows. Two jobs ran in a row, once each, and every digest was right. 721f7938 was not run on these machines.
Hosts kept back a median of 3% of a worker's time, 10% at the 90th percentile, and up to 38% in the first job and 56% in the second. The percentiles of a phase take arrivals as even within a batch.

The first job had all defaults, and so twins of about 230 workers each.

| phase | p50 | p99 | worst |
| --- | --- | --- | --- |
| the first 50 s, at 4 million a second | 189 ms | 1,549 ms | 1,739 ms |
| the next 180 s | 200 ms | 447 ms | 752 ms |
| both | 197 ms | 599 ms | |
| 78 s at 8 million with 5% on one merchant, with two kills, a freeze and a SIGTERM | 199 ms | 528 ms | 698 ms |

None of those four faults made a batch late. Then ten workers froze for 8 s, within 2.2 s of each other. The worst row took 4.9 s, and the backlog was gone after about 10 s. A new twin then loaded for 15 s,
and rows took up to 631 ms meanwhile. So **catch-up by our rule took 31 s,** which was also the end of the log.

The second job had `--spread all --twin off`, and 462 workers.

| offered | result |
| --- | --- |
| 8 million for 20 s | p50 343 and p99 634 ms in the second half |
| 16 million for 20 s | 2 to 3.4 s behind |
| 24, 32 and 40 million for 65 s | 13 s behind after a move and an eviction, and 17 s at the end. It did 25 million at first, and about 35 over the last 30 s. |
| 19 million for 40 s | The backlog fell in every 5 s, to 4.4 s when the log ended. |

## What they showed

**The collapse is gone, and the promises are still missed.** The release managed 8 to 13 million on 600 other machines, and never caught up at 8 million with faults.

- We had guessed from a hundred machines that 32 million would be on time here. A worker's load is not the bound: at about 35 million the median one was 59% idle. On three that we profiled, the loop took 10% of the core, the lane 7%, and the tunnel 20%.
  A batch waits for the slowest of all workers at every hop.
- **Our own remedies still cost 10 of the 17 s.** While the job was 3 s behind, the coordinator moved 35 key groups, and then left out a slow worker, whose rebuild took 5.3 s. The rate did double after that.
- The first batches are late because planning the first attempt took 1.3 and 1.5 s.
- Half of the workers, as twins, were quicker at 8 million than all of them without.
