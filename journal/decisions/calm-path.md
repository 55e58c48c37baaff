# A calm batch among hundreds of pairs

**The problem.** With pairs on one-core machines, close to commit took 109 ms at p50 [on 248](../measurements/pairs-on-248-machines.md) and 333 [on 600](../measurements/where-the-time-goes.md), where the bare traffic took 42 and 50.
A worker's lane used 3% of its core, its loop 14%, and the kernel and the network's tunnel 27%. Each of eight steps waits for the last of all places, so a batch takes about what the slowest machines need for it, and whatever else any of them is doing.

## What a worker sends for a batch

The simulator at e53e70ba, 600 workers in 288 places, 4 million events a second. The last column is worked out, for 256 places.

| messages | then | the least for this design | now |
| --- | --- | --- | --- |
| frames of two shuffles | 34 | 24 | 24 |
| a second round, which a quarter of the batches had | 4 | 0 | [0.1](hot-keys.md) |
| news | 2 | 1 | 1 |
| receipts | 1.9 | 1 | 1.6 |
| to the partner: digests, the block's name, hedges | 1.7 | 1.5 | 2.2, of which 0.5 share a packet |
| rows: puts, their answers and pushes | 2.5 | 2.5 | 2.5 |
| checkpoints' puts and answers | 1 to 4 | 1 | 1 to 4, in the lull |
| detours | 1.3 to 5 | 0 | [next to none](pairs-under-faults.md) |
| **packets that no message counts:** TCP's bare acknowledgements | a guess: 20 to 27 | | 8, measured on one of 170 machines |
| TCP's probes of idle links, and their answers | about 10 | | 1 |

A worker also makes 1.5 fsyncs of rows, and hands its lane four tasks. Neither changed.

**The price of each,** from the runs on 248 machines: a message costs 0.2 to 0.4 ms of a core at both ends together, and a byte 11 ns. So a batch's 380 KB are 4 ms of a worker's 44, and its messages are most of the rest.
A machine with no job was still 7 to 12% busy outside Takt, and sent 100 to 190 packets a second on our links. That is how we found the probes.

## The changes

No machines were at hand for each change alone, and the simulator takes six minutes for 600 workers and has no collector. So we wrote a queueing model of 150 lines, which is not in the repository: one core for each member, costs by message and byte,
speeds and stolen time as measured, a pause of 42 ms every 35 s, and the hedges. For the run on 248 it gave 96 and 134 ms, against 81 to 109 and 183 to 212. **Its figures are no measurements,** and differ by about 3 ms between seeds.
They are ms from close to commit, p50 and p99, for 256 places on quick machines with all changes but the one in that row. With all of them but the last it gives 76 and 101.

| change | the model without it | other evidence |
| --- | --- | --- |
| **Collections fall in the lull.** A collection begins at an allocation, and so always within a batch: among 600 workers, two in every batch. Java has no call for a young collection, so `EarlyCollector` fills the last 12 to 24 MB with garbage. | 82, 136 | A profile of four real workers shows it filling up in each, with five collections in 25 s. |
| **Checkpoints' slices fall in the lull.** Some 45 chunks a batch each kept three machines busy for several ms. | 79, 95 | Simulated on 250 workers: 62 and 72 against 65 and 78. |
| **The member that has the rows first stores them.** The second waited 10 ms and two puts' time for a first that had not even computed. | 82, 111 | A tenth of the blocks are then stored twice in the model, as before. |
| **A hop more for places of one lane:** 288 are 6 x 4 x 4 x 3 and not 8 x 6 x 6. | 75, 95, and ten more messages | With slow machines among them it gives 111 and 159 for three hops, and 106 and 140 for four. So it buys room, and no time. |
| **Each worker sends to the next after itself first.** All began with the lowest rank, so the highest got every frame last. | 77, 107 | |
| **Acknowledgements ride on frames** (`TCP_QUICKACK` off before each read). | | Two sockets that play a link's four frames: 1.5 bare ones a batch in place of 2.6, and 0.5 in place of 1.6 while the batch runs. Nothing at an MTU of 1,500, where a frame is many segments. |
| **Idle links are probed every 20 s,** and not every 2. | | Counted, not timed. A dead peer on an idle link is noticed after 25 s in place of 5, and nothing waits for that. |
| **News goes to one member of each child,** and a receipt that only repeats the partner's to one parent. | | The root sends 12 in place of 24. The tree's inner workers were the busiest in the simulator. |
| **A usual message is encoded into one buffer.** A frame took seven from the pool, and a composite. | | 0.85 µs in place of 1.35 in a hot loop, and 7 to 8 in place of 16 to 20 in code that is still profiled. Encoding was 11% of the loop. |
| **Every answer corrects a worker's clock, every 5 s.** Only the quickest of six did, and those were taken during the rehearsal and then 30 s apart. | | On 600 machines news seemed to reach some workers 11 ms before the root had it. A worker whose clock is late begins late, and no trace shows it. |
| **A shard's reader follows all workers at first, and both members later.** A missing push is asked of another holder. | | On 600 machines batch 0 took 1.5 to 3 s from its commit to the rows, for cold links. Later batches took 36 to 72 ms at p99, which fits the 30 ms before a second holder is asked. |
| **A lone missing frame is hedged after 10 ms, however slow its sender usually is.** The wait grew with a sender's usual lag, so a slow machine was never gone around. | 76, 101; with it 70, 85 | On 170 machines, below. The simulator on 150 slow ones shows no gain, and 10% more messages. |

The bench's own clock was off too. It took the time from the overview, which needs 40 ms at this size, and its eight readers were from 13 ms early to 13 late. The latest counted. It now asks a small question.

## On 170 machines

75 places with a worker's load on 600, on hosts that kept back far less than those of the 600. One run each, warm. They also have all other changes of that morning, so they do not say what one change gains, but for the last.

| ms | close to commit: p50, p90, p99 | to the rows, p99 | outside the tunnel's bursts: commit | rows, p99 |
| --- | --- | --- | --- | --- |
| e53e70ba | 84 and, at p99, 195 | | | |
| 6a6f9700, without the quicker hedge | 56, 93, 124 | 224 | 54, 66, 85 | 181 |
| a90711c5 with it | 54, 76, 104 | 203 | 52, 62, 75 | 176 |
| the bare traffic | 38 and, at p99, 58 | | | |

**Most of that tail is the network's own.** Every 2 s each of the tunnel's thousand connections on a machine sent a few bytes, on all machines at once, and three batches in a row took twice as long. The run on 600 has no such period.
The last two columns leave out five batches in twenty for that. Batches beside a checkpoint took at most 1 ms longer than others at p50, and 2 at p90. The readers had the rows 14 to 16 ms after the commit's stamp.

**Flat out,** two workers on four cores of a crowded machine did 4.4, 4.4 and 3.5 million a second, and 3.6, 4.0 and 4.5 with the old encoder, sockets and write buffer, in turn. That shows no difference, and could not show one of a tenth.

## What went wrong on the way

- **A fixed head start of 4 ms stored every batch twice** where partners are 10 ms apart. It now grows with a put's time.
- **The new timing turned four simulator tests red, none for a fault of these changes.** They showed [N552](../bugs/N552-freeze-after-a-widening.md) again, a write buffer that was a quarter of a small worker's peak, and [two races of the leader](../bugs/R6-two-races-of-the-leader.md).
- **The quicker hedge shifted a surge's drill,** in which a slow worker was then left out half a second before the first checkpoint counted. All 512 key groups were rebuilt from batch 0, for 7.8 s. While that checkpoint is about to count, a job with a backlog now wants 7 seconds of proof in place of 4, and the drill rebuilds 13. Asking that from batch 0 on made a very slow worker cost 12 s.
  Just before, the same drill had failed for three batches of 290 to 340 ms soon after it had caught up, beside a checkpoint and a move. That was not traced further.
- **We guessed that checkpoints could be rarer.** A rebuild on 600 machines took 9.5 s with 180 batches to replay, so they cannot.

## Not built

| idea | why not |
| --- | --- |
| Fewer places | With the same machines the model gives 100 ms for 256 places, and 97 for 128 or 64. Bytes take what hops give. The gain is in [leaving the slow machines out](pairs-under-faults.md). |
| Stage 0 while the batch is open | It takes the median worker 2 ms. A source would need a second way to be read, and a batch that is undone half way. |
| Small stages on the loop | Four hand-overs cost well under a millisecond, and the loop would run users' code. |
| The members of the metastore send an entry with its change | It saves a reader one round trip, of about 15 ms from the stamp. |
| The parent in the tree holds its child's block | It saves a round trip and two messages. The root would hold a dozen places' rows, and holders would change with each attempt. |
| A codec by hand for frames | Reflection is 6% of the loop, or 2% of a worker's cost. |
