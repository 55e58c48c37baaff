# Publishing as a stage

**The problem.** In 721f7938 up to 16 workers published, and each took and decoded every worker's block. With N workers that is 16 N messages a batch, and each row is decoded 16 times.
On 600 machines the sink fell 100 s behind at 250,000 records a second. On one machine 64 workers were a minute behind where 6 held 312 ms (O1).

## The roofline

The simulator's [costs](../measurements/simulator-costs.md) are 0.2 ms for each end of a message, 70 ns to decode a row and find its log, and 900 ns to encode and append it. Take 600 workers, 24 logs and 400,000 rows in a batch of 100 ms.
An owner must then encode for 15 ms. Taking 600 blocks adds 120 ms, and decoding all rows 28 ms. So messages are the trouble, and an owner can afford about 100 of their ends.

## The options

| | messages a batch at 600 | what else it needs |
| --- | --- | --- |
| 721f7938 | 9,600 pushes, and 240 of news | |
| (a) Shuffle rows to the owners, who store the blocks | up to 9,600 frames in four more hops. It saves about 2,400 for puts and their answers. | The sink's code and plan on every worker, inside the batch. A second kind of batch for while the sink has not opened. A remake that reruns all key groups for one lost block, and that calls the sink. A new manifest. |
| (b1) Makers split by log, and send up a tree | 600 and then 24 for each top node | The sink on every worker too. At 28 rows a section, a block's header and bases outweigh its values. |
| **(b2) Makers push whole blocks to 25 gatherers, who split them** | 600 pushes, 600 sections, 46 of news | Nothing stored changes. |

**Only (b2) was built.** The other two were worked out on paper from the routes and the code, and have no measurement. [The plan](protocol-4.md) had expected (a).

- A job must run while its sink is away, and `logOf` needs the sink's plan. So (a) and (b1) must keep the old way beside the new. In (b2) there is one way for blocks of any age.
- A batch's rows need 1,200 messages in (b2), and an extra shuffle alone is 9,600.
- In (a) a key-less iterative job's whole result would land in one worker's memory and one block.
- What (a) would gain is not had: a manifest of 24 blocks in place of 600, fewer fsyncs, and fewer messages for readers of the store.

## How it works

`Sections` says: these very blocks, under this spread, have these rows for your logs, and so many for each log. That is a pure function of checksummed blocks. So it needs no fence, any worker may send it at any time,
and an owner takes it only if the manifest names all its blocks and none of them is accounted for yet. It names its batch, so a block that several batches share needs only a filter in the gatherer.

A gatherer follows no log. It guesses that its group is complete when it has as many blocks as an owner last told it, and that the batch has as many records. If that is wrong the owners ask, and their
request is the next guess. So the spread's rule stays as it was, and no count rides on the shuffle. A backlog, a takeover, an iterative job and an earlier release's batches all go by those requests.

## What each change gains

`sim/run --workers 64 --rate 500000 --drill calm,kill --seconds 3 --patience 5 --kafka 24 --spread all --twin off 1`, on rented one-core machines, one run each:

| | messages a batch | cores | p99, calm | p99, start | caught up after a kill |
| --- | --- | --- | --- | --- | --- |
| before | 4,375 | 20.8 | 380 ms | 564 ms | 2.6 s |
| gatherers, 24 owners, news through the first | 2,704 | 13.8 | 256 ms | 1,138 ms | 2.0 s |
| and notices in one write; asking only after 50 ms of waiting | 2,598 | 13.3 | 248 ms | 436 ms | 0.7 s |

The gatherers and the news were not measured apart. By count, news fell from 240 messages to 46, and would have risen to 552 without the cap.
The drill O1 went from 1,246 messages a batch and a growing lag to 575 and a p99 of 282 ms. The simulator charges nothing for packing sections, or for an owner's decoding of them.

On 600 simulated workers with the same options, at 1 million records a second, one run each:

| | 7 s after the start | later |
| --- | --- | --- |
| before | 6.1 s behind and falling; nothing was published, and the busiest worker was at 97% | not run |
| after | 3.4 s behind and gaining | It catches up after 10 s. In the next 3 s, p50 is 349 ms and p99 575 ms. |

Both lose their first 2 s before any commit, which is not the sink's doing. The busiest worker then takes 56% of its core, nearly all for packets. At 4 million a second the commits fell behind in both, in the 3.5 s that were run.

## On a real machine it is not enough

Kafka to Kafka with keys, 48 partitions in and 24 out, three brokers and one-core workers on one 32-core EPYC. One run each, old and new in turn, with every answer checked and right. Old is b8d3efc7.

| | old: p99, workers' cores | new |
| --- | --- | --- |
| 64 workers, 300,000 a second, `--spread all --twin off` | 77.7 s, 28.1 | **54.0 s, 28.0** |
| 6 workers, 500,000 a second | 383 ms, 3.7 | 388 ms, 3.6 |

So 64 workers on one machine still miss by far. The simulator holds that case on 11.7 cores with a p99 of 221 ms, but it has no compilers. A further run of the new code had the workers' threads sampled for 10 s at a time, in cores:

| from the submit | JIT compilers | the loop | lanes | encoding threads |
| --- | --- | --- | --- | --- |
| 17 s | 8.6 | 5.7 | 0.8 | under 0.3 |
| 44 s | 16.2 | 6.9 | 1.2 | 0.4 |
| 71 s | 19.9 | 5.0 | 0.5 | under 0.2 |

The commits themselves were up to 29 s late there, and on time again at the end of the sample. **64 JVMs that each compile the same code take most of the machine for over a minute.** The cure is fewer workers or a warm start, and lies outside the stage.

## Wrong guesses

- **That the publishers alone sank 64 workers on one machine.** See above.
- **That lifting the cap was free.** The start got twice as slow. Before its first write of each attempt, every owner stores a notice in the one entry of the progress. Only one such write wins at a time, and the losers back off:
  24 owners took 0.8 s. The first publisher now stores all in one write.
- **That a publisher asks for news only when it is late.** It counted from the last whole batch, which is always over 50 ms ago at an interval of 100. Each such ask also opened a detour for 5 s.
- **That the stage would replace `RowPile`, `Spills` and `EarlyEncoding`.** One log's rows of a huge batch still need a sort within a memory bound, and encoding ahead of the commit is still a guess. They now get sections in place of blocks.

## What was left

[Publishing on columns](publishing-on-columns.md) takes up the first two.

- A block over 4 MiB, a refill's count backwards, and rows in a manifest are still read by each owner that needs them.
- Rows are still sorted as objects. Sections are in no order, though they could be merged.
- The first publisher is always rank 0, which is often the committer too, and is the busiest worker in the drills.
- With fewer workers than partitions, a worker that comes or goes changes every share.
- Both twins still gather, encode and send everything.
