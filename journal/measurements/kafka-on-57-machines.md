# Kafka to Kafka on 57 machines

## The questions

At 4 million a second, p99 was [2.2 to 4.1 s](hundred-machines.md#the-sixth-question), and two slow brokers put the job 204 s behind. Since then the sink has a gate, slow copies sit out, and leaders sync beside their followers.
None of that has met a high rate, a network or a real loss of power, and pairs have hardly met Kafka. One machine has neither the cores nor disks that can lose power.

1. **Is p99 under 400 ms for three minutes from the first record,** with keyed JSON, TLS and hedged pairs? Where does the time go?
2. **Is the job on time within 10 s of a broker's becoming slow, or being killed?**
3. **When all power is lost with rows held and a copy sitting out, is every acknowledged record answered once, and in order?**
4. **What does it cost the brokers that both members of a pair fetch and publish?**

## Method

`benchmarks/many-kafka` on 16 brokers of 6 cores, 32 workers of 3, three coordinators with the metastore of 2, and six machines of 8 for loads and readers: virtual EPYCs, Java 25, TLS, and a tunnel with a round trip of 2 ms.
The fraud job reads keyed JSON about 100 million cards from 48 partitions, and writes to 32. The load is an open loop of 4 million a second, at full rate from its first record.
A record's latency runs from when it was due until a consumer has its answer. Every answer is checked afterwards. `benchmarks/many-kafka-table` makes the tables. Each row is one run, and all runs are here.

## 1. Latency: missed

| run | records, all answered once and right | p50, ms | p99, ms | what happened |
| --- | --: | --: | --: | --- |
| 1: pairs, 245 s, with the faults below from 181 s | 980 million | 1,900 | 11,379, and 11,477 in the first 180 s | Two attempts failed on [different cuts](../bugs/R6-idle-partitions-part-a-pair.md). The top merchant's owner needed 89 ms a batch. Pairs were given up at 60 s, and set up again at 120 s, 4 s behind. A profiler ran for part of it. |
| 2: pairs, with that bug and [the clocks](../bugs/R6-brokers-clocks-apart.md) mended | given up at 100 s, not checked | | | Many workers were over 90% busy, and the job 3.3 to 4.5 s behind. When it gave up its pairs, a second attempt overtook the first, and [a rebuild](../decisions/pairs-under-faults.md) took 9.4 s. |
| 3: `--twin off`, 180 s | 720 million | 327 | **3,023** | Late for its first 36 s. From 60 to 120 s, 320 and 724. From 120 to 180 s, 302 and 1,382. |

Two more launches ended before any load: one lacked a client file, and one had the wrong build.

**15 places of 3 cores are too few for pairs at this rate.** In % of a core, a worker spent 20 to 50 on encoding, 20 to 30 on fetching, 30 in its lanes, 28 in its loop and 25 on compiling, and the tunnel came on top.

**The first seconds are cold.** In run 3 the first batch's second stage took 258 ms, the first encoding 0.45 to 1.3 s and the first write about 1 s. The brokers' compilers had 80% of a core for 10 s.

### Where the time goes

Run 3, from 60 to 120 s, in ms after the close by the cluster's clock, as medians of the batches. That clock was 55 to 60 ms ahead of the brokers', by which a batch really closes, so the first leg is that much shorter.

| until | half of the workers | 90% | all | all, p99 |
| --- | --: | --: | --: | --: |
| begun | 86 | 102 | 126 | 268 |
| by card | 150 | 159 | 170 | 395 |
| computed | 183 | 191 | 203 | 479 |
| stored | 190 | 200 | 220 | 530 |
| reported | 190 | 209 | 229 | 566 |
| told of the commit | 246 | 249 | 258 | 637 |
| encoded | 255 | 260 | 282 | 694 |
| released | 268 | 273 | 294 | 709 |
| published | 344 | 347 | 358 | 784 |

The last was, about half of the time, one machine whose host kept 30% back. Without pairs everybody waits for it.
The write and the gate's opening take 66 to 76 ms, with three copies synced.

| median machine | user, % | kernel | idle | MB/s in | out | written |
| --- | --: | --: | --: | --: | --: | --: |
| broker | 18 | 33 | 43 | 48 | 49 | 59 |
| worker | 26 | 18 | 56 | 25 | 23 | |

## 2. A slow broker, and a killed one

In run 1, by when p50 was 310 ms:

| fault | worst, ms | late for |
| --- | --: | --- |
| A broker is starved of CPU time. It sat out after 1.0 s. | 4,542 | 8 s |
| A broker is killed. | 4,669 | 6 to 8 s, as far as can be told: the calm job passed 400 ms too |

Commits were at most 1.9 s late. Another 1 to 2 s went to reading the sink for gaps under its new leaders, for which [rows no longer wait](../decisions/kafka-at-4-million.md).
In the calm, copies sat out four times. Each publisher that is new to a partition reads it at 20 MiB/s, which added 250 to 350 MB/s to what the brokers sent.

## 3. All power lost: nothing lost

Four clusters ran side by side, each with three or four brokers, eight workers in pairs, and 60,000 records a second for 150 s.
So that rows were held at any instant, brokers sent 35 ms late, and their disks were capped. One sent 110 ms late, and sat out.
All brokers, workers and the metastore lost power twice during the load, dropping what was not synced. Every broker then had held rows in two to six logs. A third loss met only one cluster's load.

**Each cluster answered all of its 9,000,000 acknowledged records once, with the right values,** and in order within each partition and by the list of batches. No witness asked for end offsets in these runs.
With a round trip of 145 ms, the brokers needed about 40 s to start, since they catch up call by call.

## 4. What pairs cost the brokers

All brokers together took in 835 MB/s and sent 935 with pairs, against 755 and 790 without: **10% and 18% more.**
A second member's late write is refused, and the broker logs that as an error.

## 5. Pairs with room, on 81 machines: missed

One more run asked whether pairs keep the promise when the workers have room, after [the changes](../decisions/kafka-at-4-million.md). It had 56 workers of 4 cores, 16 brokers of 7, 48 partitions in and out, all defaults, and commit 32845f53.
The job ran as 27 pairs in one attempt. **All 888 million records were answered once, and right.**

| seconds | p50, ms | p99 | worst | |
| --- | --: | --: | --: | --- |
| 0 to 10 | 2,232 | 3,318 | 3,600 | All processes are cold, the brokers and loads too. |
| 10 to 60 | 390 | 1,290 | 2,214 | |
| 60 to 120 | 349 | 526 | 728 | |
| 120 to 180 | 318 | 514 | 955 | |
| **0 to 180** | 352 | **2,910** | 3,600 | The first ten seconds decide it. |
| 180 to 201 | 702 | 4,702 | 6,406 | A broker is starved for 15 s. **Not caught up while it was.** |
| 201 to 222 | 344 | 2,824 | 4,094 | A broker is killed. Commits were as before after 6 s, and rows within 9 s. |

Pairs did what they are for: warm, p99 was 514 to 526 ms, against 724 to 1,382 on the smaller cluster without them.

From 120 to 180 s, half of the workers had begun 162 ms after the close, computed at 254, heard of the commit at 289, encoded at 306 and published at 370.
A record waits 50 ms for its close on average, and p50 was 318, so about 100 ms of the first leg is the cluster's clock being ahead of the brokers'. These machines' clocks were up to 200 ms apart.
So the legs were about 60 to begin, 90 to compute, 35 to commit, 20 to encode and 65 to publish, on workers that were 63% idle.

Hosts kept back up to 32% of three brokers' time, so one or two sat out for much of the calm. The starved one sat out after a second, as the third.
A partition cannot leave out two of its three copies, which is probably why that did not hide it. This was not traced.

## Not run

Calls beside a million records, the catch-up with `order=partition`, and a run whose brokers and loads are warm before its first record.
