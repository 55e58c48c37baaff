# Fused batches

**The problem.** A batch cost every worker its frames, a block, an fsync and a receipt, however little it held. So history ran at 83 batches a second (S1), and on 100 one-core
machines batches of 10 ms never caught up. Three mechanisms each eased one case: leaps over empty batches, decided at three places; frames held back to share packets; and a window that grew.

## Who picks a stretch's end

| option | why, or why not |
| --- | --- |
| The committer, as [planned](protocol-4.md#fused-batches). Not built. | It can fuse only beyond the window, so it reacts 12 batches late. It must guess a stretch's bytes before anybody has read it, which fails where sparse input turns dense. And a worker would wait for a source that has only part of the stretch. |
| Each worker by its clock, with a vote. Not built. | A round more for each stretch. |
| **Nobody.** Each worker sends all that it has, and says how far that goes. The least of those ends the stretch. | The vote rides on the shuffle, so it is free. Bounds count bytes that were really made. With one shuffle under way for each stage, batches fuse exactly when they come faster than shuffles end, as in a group commit. There is no threshold and no mode. |

Each stage has its own stretches, and so do receipts. A stage that multiplies its input can therefore stop at its bound on bytes, in the middle of what it was given.

- **Lanes pass over batches by themselves,** stage by stage, and receipts list only batches with work. So nobody has to agree on which batches are empty, and all three kinds of leap went.
- **Ends must not splinter.** Tasks end at other batches on each lane, and the least could move on a batch at a time. So a worker whose slowest lane is at work offers nothing less than a whole task (`Station.ripeThrough`). That was reasoned, and not measured alone.
- **The watermark** is a step function of the batch on each lane. Its points ride on the first shuffle, and every worker folds them into carries.
- **The window's limit may fall.** It spans millions of batches in sparse history, and a checkpoint is taken at its far end. Receipts say which news a worker goes by, and how far it has run.
- **Iterations** keep their exchange through the root, in the same pipeline.

## Departures from the plan

| planned | built | why |
| --- | --- | --- |
| One block for a stretch, with sections | A block for each batch; a stretch's go to one shelf in one turn | They share packets and fsyncs, and no format, reader, publisher, remake or twin changes. In dense history the holders' writes took 0.6% of the workers' CPU. The price is that a manifest still lists every worker's block, and a put costs the loop about a fifth of its time there. |
| `BatchRun` and `StretchRun` become one | `BatchRun` went, and replays keep `StretchRun` | A replay's stretches follow from lineage, and carry kept parcels. Only the shuffle is shared. |

## In the simulator

One run each, with seed 1, `--spread all --twin OFF` and one-core VMs. Before is cef8899a, and after is 21b27b1c.

| drill | before | after |
| --- | --- | --- |
| 100 workers, 100 ms, 700,000 a second: p99; messages a batch | 156 ms; 2,496 | 156 ms; 2,549 |
| the same after a standstill of 4 s: messages a batch | 2,397 | 1,107, but with three false deaths and a rebuild, so its times do not compare |
| 100 workers, 10 ms | 1.5 s behind after 5 s; 4,451 | p99 178 ms; 1,285 |
| 16 workers, 10 ms, 200,000 a second | 12 s behind after 25 s; 683 | p99 232 ms; 329 |
| the same, offered 6 million: records a second | 0.12 million | 3.66 million |
| 100 workers, 100 ms, offered 16 million: records a second; catch-up | 10.7 million; 2.8 s, with a new attempt | 10.7 million; 1.2 s |

Heavy batches of 100 ms gain no rate: bytes take 27% of the median core there, and packets 9 to 13%.

The window then went from 300 ms of work to 1 s, and a stage's lead from 4 tasks to 8, in one change. On 16 workers that gave 3.82 million and a catch-up of 2.1 s in place of 2.7; the surge on 100 did not change.
With it, **600 workers hold 4 million a second in batches of 10 ms,** at a p99 of 312 ms over 2 s, with 7,202 messages a batch (`--scale 32`). That job's first 5 s are up to 2.1 s late. The old engine was not run there.

## On real processes

16 cores of an AMD EPYC with Java 25, 4 workers, ea2be8d3 and 21b27b1c in turn.

| | before | after |
| --- | --- | --- |
| unpaced, 10 million cards, unchecked: million events a second | 18.9, 23.0, 22.2 | 21.9, 22.0, 22.4 |
| the whole run's CPU seconds | 417, 368, 363 | 359, 352, 346 |
| the refit: ms an iteration | 4.42, 3.43, 3.15 | 3.88, 3.61, 4.67 |
| the whole run's CPU seconds | 176, 170, 166 | 184, 179, 182 |

The refit's loss was not on the loop or the lanes, which took less than before. The optimizing compiler took 26 s in place of 20, since it inlined a whole stage into each of five new callers.
`jvm.options` now keeps those from being inlined.

| the refit after that, with state on disk merged too; ms an iteration | ea2be8d3 | after |
| --- | --- | --- |
| as above, unchecked; the host kept CPU time back in the first two pairs, and more from ea2be8d3 | 4.24, 5.31, 3.12, 3.46 | 3.05, 3.37, 3.80, 3.14 |
| 16 lanes on 6 shared cores, with 200,000 records | 5.20, 5.10, 4.80 | 5.45, 5.48, 5.50 |

So it is level within the noise where lanes have cores, and **9% slower where compilers and lanes compete** for them. One profiled pair there had shown 24% before the flags.

**That was too hopeful.** Six checked pairs of 721f7938 and a8eec307 on 16 cores gave medians of 3.38 and 3.72 ms, and the new code was slower in all five that the host did not hold up.
Three pairs at 49aaff18 gave 3.95, 3.03 and 3.23 against 3.83, 3.90 and 3.42. The whole run's CPU time is the same, so the loss is probably a longer path or later compiling. It has not been bisected.

[S1](../bugs/S1-sparse-history.md) has the history.

## Wrong guesses

- A timer was marked as unset by batch -1, which is a real batch before a job's origin. Such a job never began.
- Empty batches pass the window, so a checkpoint could be ordered behind manifests that named no owners. Seed 107 showed it.
- One write of 64 manifests opened the window by 256, which put an on-time job's next checkpoint 25 s away. The window now ends a second past the clock.
- A falling limit was not enough: a checkpoint that had been ordered at the far end stayed there. It is now ordered anew.

## Left to do

- A batch still costs each lane a run of each stage, and a parcel for each other lane. One parcel for a stretch would need lanes to agree on its end first.
- The log has each batch's cuts and blocks in full, and a write takes six manifests of 600 workers. Differences would make both several times smaller.
- A job whose batches come faster than its shuffles uses all spare CPU for latency.
