# Kafka to Kafka on two sizes of cluster

## The questions

[On 81 machines](kafka-on-57-machines.md#5-pairs-with-room-on-81-machines-missed) the warm p99 was 520 ms, although the workers were 63% idle and a stage's own work took under 10 ms. Its trace shows waits for the network instead.
The 27 places formed a grid of three hops, so each worker sent 2.8 MB a batch, and each broker moved about 5 MB at every commit, all through a tunnel that costs a core for 100 MB/s.

1. **Is p99 under 400 ms with twice the brokers and 64 places,** each of which has half of those bytes?
2. **How long is the cold start** when a place has less to do, and the rehearsal has pairs?
3. **Is a starved broker hidden,** now that a partition keeps only the quicker of two slow followers?

One machine has neither that network nor the cores.

## Many small workers: far worse

`benchmarks/many-kafka` as before, with 142 workers of 2 cores, 32 brokers of 4, 64 partitions in and out, and all defaults. The machines' clocks were set by one of them first. It ran for 100 s, with a broker starved from 60 s and one killed at 82 s.
**The job fell 14 s behind in its first 30 s, and stayed there: p99 was 16,622 ms.** The machines were given back before the check of the answers had ended, so those are not checked, and 27 workers' traces are missing.

| from 25 to 60 s | user, % | kernel | idle | MB/s in | out |
| --- | --: | --: | --: | --: | --: |
| median worker | 28 | 20 | 51 | 12 | 12 |
| the busiest worker, whose host kept back 13% | 53 | 30 | 4 | | |
| median broker | 25 | 32 | 40 | 27 | 29 |

- **The guess that a place's cost falls with its bytes was wrong.** With 27 places a worker took 1.4 cores, and with 64 it still took 1.0. Its loop went only from 26 to 19% of a core, and its optimizing compiler took 20 to 40% for the whole first minute.
- **So the slowest machines were full,** and about one in twenty is half as quick as the median. They heard of commits up to 2.5 s after the others, and a worker runs only so far ahead of what it has heard. Each batch then took 3.7 s from begun to published, and the job made about real time.
- **Twice the brokers cost a third more CPU time:** 77 cores against 58.
- **A submit took 57 s** with 32 brokers and a cold coordinator of 2 cores, where it had taken 16 s with 16. The first listing took 6 s more, in which all 128 publishers made their claims. Neither was mended.

The faults say nothing, since the job was late already.

## The next question

Up to 24 places shuffle directly. Then a byte crosses the network once, where it crosses twice on average among 27. **Is p99 under 400 ms with 24 places of 6 cores, and 24 brokers?** And how long are the cold start and the faults then?

## 24 large places: nearer, and still missed

49 workers and 24 brokers of 6 cores each, 48 partitions in and out, all defaults, a new seed, and commit 92017fb7. The clocks were set as before, and the loads' heaps began at 4 GB. One run, as 24 pairs in one attempt.

**All 888 million records were answered, and each input partition had as many answers as records. The values were not checked:** the script ended the plain loop at its limit, which is now longer. The figures were read afterwards from the notes that the loads had left in their topic.

| seconds | p50, ms | p99 | worst | on 81 machines: p50, p99 |
| --- | --: | --: | --: | --- |
| 0 to 2 | 887 | 1,420 | 1,674 | 2,232 and 3,318, until 10 s |
| 2 to 5 | 335 | 447 | 552 | |
| 5 to 180 | 248 | **635** | 1,121 | 318 to 349, and 514 to 526, from 60 s |
| **0 to 180** | 249 | **780** | 1,674 | 352 and 2,910 |
| 180 to 201, with a starved broker | 342 | 1,770 | 3,303 | 702 and 4,702 |
| 201 to 222, with a killed one | 354 | 2,716 | 3,914 | 344 and 2,824 |

The machines, their number and the code all differ from that run, so no gain here is one change's own.

### Where the time goes

For each batch from 10 to 180 s, the quicker member of the last place. Those of 81 machines are from 60 to 180 s, and their first leg is less a guessed 120 ms by which the cluster's clock was ahead.

| leg, ms | 27 places, p50 | 24 places, p50 | p99 |
| --- | --: | --: | --: |
| close to begun | about 80 | 74 | 196 |
| by card | 31 | 13 | 34 |
| by merchant | 25 | 10 | 28 |
| stored | 15 | 14 | 38 |
| told of the commit | 29 | 24 | 43 |
| encoded | 13 | 0 | 25 |
| the batch before is whole | 0 | 0 | **245** |
| published | 61 | 52 | 106 |

**The direct shuffle halves the stages.** So 25 to about 35 places are a poor size for heavy places, though the coordinator takes them whenever it has the workers. The median place begins after 28 ms, and the rest of the first leg is the slowest of 48 partitions.

**The tail is the moments at which a broker begins to sit out.** From 5 to 180 s, 68 of 1,750 batches were published 330 ms or more after their close. 66 of those came in five bursts of 9 to 17, each within a second of a verdict, with a worst of 590 to 910 ms.
Without the 3.5 s around each of the eight verdicts, the p99 from close to published is 297 ms, and with them 624. A record takes about 100 ms more at worst, so even the calm is at the gate's edge.

- **The verdicts were mostly right.** Hosts kept back 24 and 30% of the time of the two brokers that sat out longest, and 10 and 6% of two others. The median broker lost none. One more sat out that had lost only 2%.
- **A verdict costs only when leads move.** The three that cost nothing were against brokers that had sat out before, and so led nothing. Two of the five bursts began a second before their verdict, with the slowness itself.
  Strict order has all partitions wait for the one whose publisher looks for its new leader.
  What that spends its 400 to 700 ms on was not traced. It makes a connection, asks for the ends, and doubles its pause up to 200 ms while the new leader's high watermark is not yet known. **This is the next thing to mend.**

### The cold start

It lasts 2 s, where it lasted 10. Commits were over 400 ms late for 14 batches. Still, that is more than the 1.8 s that a p99 over three minutes allows.

On one machine, a worker that has rehearsed loads almost no class of the source or the sink for a job's first records, and its first write takes no longer than a later one. What is cold is the job's own stages: 110 and 150 ms for the first batch, with some 45 new method handles.
Only true records may warm those, and this topic is empty until the load begins. A dry run on a busy topic's last seconds was not built.

**A wrong guess.** The first rows on 142 workers waited 4 s to be published, and I blamed the publishers' claims. Those are made at the first batch, even an empty one. The cause was not found, and a pair of full machines would explain it.

### The faults

| fault | the backlog is gone after | afterwards, worst ms of each 5 s |
| --- | --- | --- |
| A broker is starved for 15 s, while two others sit out. | 3 s | 631 to 739 |
| A broker is killed. | 5 s | 532 to 604 |

So the starved broker no longer puts the job ever further behind. But **by the strict measure neither is caught up:** from 170 s to the end, no stretch was without a record over 400 ms, while two to four brokers sat out or were down.
