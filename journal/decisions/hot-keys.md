# Hot keys

**Problem.** On 600 one-core machines, one merchant with 2.4 million events a second saturated its core and made the whole job
1.7 s late. Moving key groups only gives such a key a lane to itself. Unpaced on 16 cores, 40% on one merchant left 62% of the usual rate.

The arithmetic is easy: cut the key's records into ranges of origin, and start each from the sum of those before. The hard part is
recovery. Survivors replay nothing, so whatever decides who computes a record must either come out the same in a replay, or not matter.

## Options

Only the last was built. The others were given up on paper, for the reasons here, and have no numbers.

| design | why not |
| --- | --- |
| Always split, in two stages | Every batch of every job with a scan would gain a shuffle. |
| The coordinator names the hot keys, as it does a parameter | That starts a new attempt, which pauses 600 workers for longer than the 400 ms allow. |
| Workers agree on the hot keys in the batch's first shuffle, from what they saw before | It needs only associativity. But the first hot batch runs unsplit, a scan right after the source has no earlier shuffle, and a replay must learn each batch's set, in which two twins may differ. |
| Each key group decides by a fixed rule, so that a replay decides alike | With 16,384 groups a group sends about 40 records a batch, too few to judge by. Every record would pay for the counting. |
| Each sender decides alone, and a batch with a split is not kept | Sound and small, but any loss would then rebuild the whole job. |
| Each sender decides alone, and the digests leave out what helpers do | It weakens the check of a replay, and fails for a scan with later shuffles. |
| **Each sender decides alone, and a helper's work counts as the owner's** | Chosen. |

## The chosen design

- **Senders need not agree,** so a key is split in the batch in which it turns hot, by a sample that costs a few microseconds for each
  256 KB sent. The price is that the merge must also be commutative within a batch, since senders' records interleave.
- **A second round, not another stage.** Stages, their names and their digests stay as they were. Records keep their envelopes and a
  helper digests each state as if it wrote it. The fraud job's work digests equal those of 0dc1a56, split or not, and a test pins that.
- **One byte in the frames** says that someone has split. Every worker hears from all, so all know whether the second shuffle follows.
- **Recovery.** Senders keep what they set aside, helpers keep nothing of their help, and the owner's worker counts the batch as not kept.
  The existing rule then rebuilds the owner with any lost worker. The coordinator did not change. On 8 simulated workers a loss
  replays at most a quarter of the key groups.
- **Ranges depend on nothing,** not even the number of partitions, since sums that were kept must fit those of a later attempt. They grow
  with the logarithm of the partition's number.
- **A wrong merge cannot give a wrong row.** The owner hands out the state after each range as well as before, and the helper must reach it.
  By induction the rows are then one loop's.

## What failed

- **The first version split each range from its first sum on,** and the owner computed the records before it. All digests were right. But 2 of
  200 simulator seeds could not make lost output again: that needs to know which block held each row, and nothing recorded it.
  Now a notice that sorts before all records tells the owner of a split key, the owner passes on all of its records, and the manifest lists
  the keys. That is 8 bytes a key, where listing the ranges would have been about 3 KB. The first version was squashed before it
  reached the main branch.
- **A batch with a second round can end after the next batch.** Checkpoints and the schedule assume the order, so the last stage waits its turn.
- **Runs one after another on a shared machine** showed the lanes 7% slower than 0dc1a56's. That was noise: see below.

## Measurements

With no hot key, `LaneBenchmark` on 16 lanes with 800,000 records a batch, senders looking for hot keys. Both builds ran in one thread and took
batches in turn, as in [the per-record path](record-path.md#how-it-was-measured-1). The time of 08a6bd6, with 0dc1a56 as 1:

| Java | runs |
| --- | --- |
| 17 | 0.99, 0.99, 1.01, 1.04 |
| 25 | 1.01, 1.02, 1.05; a fourth run died with an exception that was not kept. 16 later runs of `LaneBenchmark` alone, which looks for no hot keys, had none |

With a hot key, the fraud job's lanes ran in turn on one thread with no engine and no network, on Java 17 with a million cards. Each figure is
the CPU time in ms of the slowest lane in a batch's merchant stage, and after the plus sign in its second round. Whole and split runs took turns,
and their work digests were equal. The driver is not in the repository.

| lanes and partitions | records a batch | on one merchant | whole | split |
| --- | --- | --- | --- | --- |
| 600 and 600 | 700,000 | 50% | 71, 60, 72 | 4.8 + 2.8, 5.6 + 3.0, 5.4 + 3.0 |
| the same, in the first hot batch | | | 71, 56, 69 | 8.4 + 5.7, 6.9 + 3.4, 8.7 + 3.5 |
| 16 and 64 | 800,000 | 40% | 53, 43, 42 | 8.3 + 2.1, 7.8 + 1.9, 8.5 + 2.2 |

On 16 lanes the first hot batch also took the slowest sender 22 to 30 ms in place of 10, since the code was cold.

**A sender can be wrong.** In two of the three runs on 600 lanes, most batches had a small second round before any merchant was hot. With 20
million cards at 4 million a second, most had none. The likely cause is a lane with one very busy card, which sends much to that card's usual merchant
and takes all lanes to do likewise. That costs a shuffle, and is not mended.

## Not built

Taking all but the update off the hot lane of a `map`. A throw in a later step takes back the record's change of state, so the update
cannot run ahead of those steps without changing what a job computes.

## By the batch alone, and by what a worker can take

[Partners](pairs.md) must set the same records aside. The first sample went by position in each 256 KB that was drained, and by the batch before.

| option | why, or why not |
| --- | --- |
| Hold all of a batch's records until its end | Every job with a scan would leave the core's cache, hot key or not. |
| Decide for each 4,096 records | Windows that close together fire in an order that depends on a table's history. |
| **Route as usual, sample by a hash of the origin, and route the hot owners' buffers again** | Chosen. The sample does not depend on order, and only a batch with a hot key pays. |

`LaneBenchmark` with splitting allowed, 16 lanes and 400,000 records a batch, on a crowded machine. Old and new ran side by side, twice, and the noise is larger than any difference.
These are ns a record in the sending stage, and in brackets in the next, which did not change:

| on one merchant | before | after |
| --- | --- | --- |
| no more than usual | 236 (250), 339 (339) | 272 (281), 321 (331) |
| 40% | 343 (193), 368 (216) | 337 (189), 302 (161) |

**The threshold.** A grid split from 2 million records a second. In a drill on 100 workers, a key with 1.8 million kept its owner 84% busy, and the job fell behind. Splitting the usual top merchant, at about 320,000, raised the median from 69 to 89 ms.
So a grid now splits from 800,000 too. A job with slow code fills a lane far sooner, so each worker also measures its scan's stage, and splits from half of a lane's time.
The drills cannot show the gain, since at their scale a sum costs as much as the records that it stands for. It has not been measured on real machines.

A paired attempt keeps one threshold: the median of its workers' when it starts. Only measurements that are over a minute old count there, since cold code would have it split all day. A job's first paired attempt has 400,000, since on rented machines the top merchant's 280,000 took a third of a core.
**That does not split the top merchant,** which on one starved machine held a paired job 2 s behind for two minutes. A threshold that changes within a paired attempt would have to reach both partners for the same batch, and is not built.

## By its shares

**The problem.** On 294 pairs at 4 million a second, the top merchant had 20 places' shares and was not split. Its stage took 30 to 46 ms a batch where the median place's took 1, and its place was last in 40% of the phases.

A key is now also hot from a fifth of the rate, if each sender has at least two of its records for each sum. At first that also took 8 shares, which left 280,000 a second whole on 45 lanes, where its lone owner took 89 ms a batch. Once one key is split, the sender splits all whose owners gain by it, since the second round is paid for. Both depend only on the batch's records and the layout.
The sample has up to 4,096 records in place of 1,024, so that senders agree more often. A key that only some of them split is the worst case: its owner passes on the rest, one by one.

**The wrong guess** was that a lower threshold would be enough. An owner merges a sum for each sender and range. With 600 partitions there were 99 ranges, and a sender has 93 records of that merchant, so the owner would have had two sums for every three records.
The owner's work is senders x ranges, and a helper's is records / ranges, so about 10 to 20 ranges are best from 28,000 to 84,000 records. All ranges are now as wide as the widest was, which gives 19 and costs no helper more.
Widths are powers of two and only grow with the partitions, so kept sums still fit. The manifest names the width among its split keys.

`FraudJob`'s lanes ran in turn on one thread with no engine, 288 of them on 600 partitions, on a crowded machine. These are the ms of the slowest lane in the merchant stage, and after the plus sign in its second round. The work digests were equal.

| records a batch | whole | split | all lanes' time in the second round |
| --- | --- | --- | --- |
| 400,000 | 7.5 | 4.5 + 0.7, in a run that was a third slower throughout | 3 to 5% |
| 1,200,000 | 24.8 | 7.0 + 1.1 | 5% |

## A second round of one hop

**The problem.** On those machines a worker spent 3% of its core on records and 42% on messages, and each hop took 25 ms for the last place. A second shuffle is 17 more frames from every worker, and three more hops. So splitting in every batch would have lost more than it won.

| option | frames a batch, with 3 keys on 288 places | hops | why, or why not |
| --- | --- | --- | --- |
| A whole shuffle, as before | 4,896 | 3, each behind the slowest of all | |
| The same, sent only along the paths from owners to helpers | about 180 | 3, through about 90 relays | Some relay is slow in most batches. |
| Riding with the next shuffle | 0 | a batch | The merchant stage is the last, so its rows would wait 100 ms. |
| Helpers sum their ranges, and tell each other | as a whole shuffle | 3 | The owner merges one sum a sender, but needs a third step on the lanes. |
| **The owner's neighbours help, and the records reach them in the first round** | 51 | 1 | Chosen. |

Only the first and the last were built. The frames are counted, not measured.

- Records that are set aside ride in the stage's shuffle, under a raised lane number. That shuffle's note names the owners' places, so each place knows whom to wait for. Most wait for nobody.
- Neighbours' links are open and hedged already. An owner has 17 of them on 8 x 6 x 6, about as many as there are ranges.
- Lost output is made again by who helped, so the manifests' `Owners` have the grid. Attempts with workers of an earlier release keep whole shuffles, and write the earlier form.
- **The guard is narrower.** A helper compares its digest of what was set aside with the owner's. If its own units name no split at all, it compares nothing. Partners differ so only with impure code, which their digests then show.

**On real machines** there was no run without the split to compare with. 170 one-core workers in 75 pairs had about three times a worker's load on 600, with a further merchant of 5% of 12 million, at 91bcb733. In that one run no backlog grew, and from 20 to 50 s the rows' p99 was about 400 ms.

**What it costs.** The owner of a split key keeps no shuffle buffers, and the main job now always has some. So the loss of a whole pair rebuilt 384 key groups in place of 55 on those machines, in 4.0 s.
[A last stage's second round is no longer replayed](a-lost-pair.md), which mends that.

**The simulator did not give the limit.** It needs a scale near 1, since a sum is charged like the records that it stands for. With 600 workers at 12 and 24 million a second, scales of 4 and 8 ran out of a heap of 16 GB before the first commit.
At a scale of 16, which overcharges the owners, `--drill calm --twin on --rate 12000000 --hot 0.05 --seconds 3 --patience 4 --cards 10000000` started 3.6 s behind on 256 pairs, and had caught up 6 s after its start. That is one short run.
While it did 20 million a second, the busiest worker was 58% busy and the median one 23%.
