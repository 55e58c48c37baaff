# Slow copies sit out

## The problem

A write waits for every copy in sync, and Kafka drops a follower only after 3 s of lag. A broker that is 100 ms late never gets there. It then sets the pace of input, cuts and output alike:
with one broker's packets delayed by 50 ms each way, a strict sink made 4.7 batches a second of 10.

## The design

- `FollowerRace`: a leader notes when the first follower has fetched beyond an offset, and how much later the other has. Its own delays drop out, so no limit on a round's time is needed.
- `Pace`: a follower is slow if it loses by 20 ms, net of those it so wins, in half its races of four rounds of 250 ms. A quarter keeps it slow. It returns after 5 good seconds, doubled at each relapse.
- `Verdicts`: each leader stores its findings in Kafka's metadata, and every broker acts on those alone.
- `SittingOut`: two of `Partition`'s predicates keep it out of a set in which two steady copies stay. On the controller, a preferred election passes it over.

Only Kafka's own protocol changes the in-sync sets, and `min.insync.replicas` stands. So every state is one that a broker's failure already reaches, and `BestCopy`'s argument is untouched.

| option | why not |
| --- | --- |
| Verdicts in each leader's memory, as in the prototype | After a restart, the leads went back to the slow broker. The status could not tell a broker that sits out from one that catches up. |
| Move leads by reordering the replicas, as in the prototype | It takes two rounds of the controller, can undo an operator's reassignment, and forgets the order. |
| The slow broker asks to be fenced | It worked in the prototype, but nothing protects the last two copies. |
| Sample every 10 ms whether any partition trails | With many partitions some always does, for both followers. The prototype needed 12 s for a starved broker. |
| An admin client for the verdicts | It may choose the slow broker to pass them on. `ControllerCalls` uses the broker's own line. |
| Give the leads back after the return | Moving a live leader stalls its partitions, and `Leaders` already does so once one has over 85%. |

**A wrong guess.** The first rule counted lost races alone: 60% to go out, and 30% to stay out. Where all brokers are busy, two like followers each lose half, so one that went out by chance would never have returned. That was seen by reading, and not in a run.

## Measured

The fraud job at 10,000 records a second from Kafka to Kafka, with 12 keyed partitions out, TLS, and logs in memory. Ten nodes, the load and a witness of order shared cores of a busy machine. The fault lasts 30 s, and the last 15 s are timed.
One run each. Every answer was right, the witness never failed, and the broker went out once and stayed out.

| cores | fault | has | close to commit, median | p99 until a consumer has the row |
| --- | --- | --- | --- | --- |
| 8 | packets take 50 ms each way | this, the gate and the shared syncs | 36 ms; 57 before the fault | 198 ms |
| 8 | frozen for 45 ms of every 50 | the same | 36 ms; 41 before | 204 ms |
| 4 | packets take 50 ms each way | none of them | 1,030 ms; 555 before | 34 s |
| 4 | the same | only this | 323 ms; 418 before | 17 s |

Four cores were full, and the sink behind, before the fault. So those rows show only what this gains by itself for commits: the fault then costs them nothing. In the two runs on 8, the worst five seconds had medians of 142 and 361 ms from the close to the witness.
In two runs without a fault on the 4 full cores, the only broker to sit out was the one to which a profiler had just been attached.

**With all nodes lost.** At 3,000 records a second on 4 cores, a broker sat out and the workers froze for 4 s. Every node was killed while copies ended in held rows, and each broker's logs were cut back to the ends in its ledger.
All 135,000 acknowledged records were answered once, and none of the witness's 95 looks lacked a row. The answers came within 45 s of the restart. An earlier run on cores that others used too had the same answers, but took 160 s, and its 19 looks were too few for a verdict.

## Two slow followers of one partition

At first both stayed in its set, since neither counted as a copy that stays. [On 16 brokers](../measurements/kafka-on-57-machines.md#5-pairs-with-room-on-81-machines-missed), hosts kept back a third of two brokers' time, and those sat out rightly.
A third was then starved, and records were 6.4 s late while commits were at most 1.4. The loads' counts show why: one producer was 5 s behind with its acknowledgements. That fits a partition that had the starved broker and one of the other two. The sets were not recorded.

Now the quicker of the two stands in for the other (`Sitters`). The leader alone changes the set, so its own times decide: how far each has trailed in the races of the last second.
One that is out comes back only for a member that trails twice as far, and 20 ms more. Two steady copies stay, as before.

| option | why not |
| --- | --- |
| Let only one broker sit out | The mildly slow one would keep the place that the starved one needs. |
| Rank them by the number of verdicts | That counts a broker's neighbours, and not its delay. |

`TwoSittersTest` starves two of five real brokers, one after the other. [On 24 brokers](../measurements/kafka-on-two-sizes.md#the-faults), a third slow one then cost 3 s, but whether it shared a partition with another was not recorded.
With this change the four faults of the script above held on 8 quiet cores, one run each: p99 was 170 to 172 ms with a slow or starved broker, and the sink on time 2.9 s after a stall.

## What is left

- At 4 million a second, the move of a broker's leads makes 9 to 17 batches late, and [decides the p99](../measurements/kafka-on-two-sizes.md#where-the-time-goes).
- A broker is timed only as one of two followers. One that leads the only busy partitions, and follows none, is not found.
- A slow leader keeps a partition whose followers both sit out too.
- Clients still ask a broker that sits out for metadata, and it may be the controller.
