# Making lost blocks again

**Problem.** With three of six disks gone, or every copy of one chunk, a job or a reader waited for ever, though the input and
the lineage were whole. The head named an older checkpoint, but nothing used it, and it nearly always shared the last one's full layer.

Of the alternatives below, only the replay on one worker was built. The others lost by argument.

## State

The head is not rewritten. A fallback is only another base for one attempt's rebuild, so a verdict of "lost" may be quick and wrong:
the coordinator goes on searching, and returns to the checkpoint if a copy turns up. Writing the older checkpoint into the head would
have been less code, and would have thrown away a good checkpoint whenever three workers were merely restarting.

A fallback for single key groups does not work. The old group needs the other groups' shuffled records since its checkpoint,
and those are no longer kept. How the two checkpoints are kept apart is in [block-store.md](block-store.md#two-sides-and-shelves-that-spell-their-holders).

The simulator found two holes in the first version. A stopped job has no batch to replay, so its committer said "rebuilt" while workers
still waited for chunks, and the search was called off: 3 of 1,500 seeds. Only a commit now ends it. And a new leader that took over
a waiting attempt had made no choice that it could revise; that one was found by reading, while mending the first.

## Output

| option | why not |
| --- | --- |
| Rewind the live job, and keep the rows of the replay | It uses all workers, but stops commits for as long as the replay takes, for the sake of one reader. |
| Each reader replays for itself | The Java client has no loader and no way to the source. |
| Make the same bytes, under the same name | Lanes finish in any order, and a reject's message may differ between JVMs. |
| Replace a batch's blocks by new ones in the log | A sink's shards take blocks by their position. If one shard has published the batch, the others need exactly their old blocks' rows. |
| One worker replays, on one thread (the design until "Make lost output again on all workers, and free the rows of a twin that lost") | The whole state must fit that worker, which the main job's never does on one-core machines. |
| An ordinary attempt that commits nothing | It needs a leader's supervision, and a stopped job has none. It runs one revision, gets all its lineage at its start, and cannot tell whose block a row was in. |
| **A replay over all workers, led by one of them** | Chosen. It reuses the attempt's routes, mail and shuffle under a fence of its own, and adds nothing to a live batch but one comparison for each frame. |

It stores a substitute with the same *rows* as each block, so a reader may get any mix of originals and substitutes. That needs the placement
as lineage: two bytes or less a key group, once for each attempt and checkpoint. It does not find out which blocks are lost. It sends all
of them, and a holder that has the original answers "stored".

**Whose block is a row in?** The first design moved key groups between lanes to match each batch's placement. Twins commit in turns, so
over a network that would move all state every few batches. One lane for each key group needs no move, but a lane's tables grow with the
number of groups. So groups stay on their worker, and a lane is only ever split, when a placement parts its groups. Two twins cost two splits.

**Going on from the last state.** A run used to end at the next checkpoint, since that is nearer. But checkpoints are lost together with the
output, so each stretch tried them for 1.5 s apiece and then began at batch 0. Seeds 18185, 19024 and 20060 at 071b025 had not read all
output after 60 s. A run now gives its state up only for a checkpoint that saves more batches than it would have to repeat, and
its reach past the last wanted batch doubles. After the same storms, each of the three needs one run.

**State.** A remake can also end in a checkpoint. That lifted two limits of the fallback: an upgrade on the way, and lineage too long for
one start. It could replace the fallback, but it uses one thread a worker and then writes and loads all state again, so it comes second.

Searches for blocks shared one budget of messages, so 256 lost blocks on 20 workers would each have waited 5 s for a round, and a
publisher starts its reads anew after 4 s. The oldest search now has a budget of its own.

One run each, on 4 cores that a simulator shared:

| lost | workers, and the job | |
| --- | --- | --- |
| every checkpoint file | 6; 2.5 million records | 372 batches replayed from the start in 4.7 s; commits went on 11 s after the workers were started |
| every checkpoint and output file, after an upgrade that changed the results | 4; 209,000 records | Commits went on 19 s after the workers were started. Every row equalled a plain loop's. |
| every output file, beside the live job | 6 with heaps of 560 MB; 630 MB of state, 7 million rows | The same rows in 37 s, against 4 s with nothing lost. The job went on. |
| the same | heaps of 400 MB | The state did not fit twice, and the reader said so. Once the job was stopped, it got the same rows. |

## A loss that nobody reads

On 25 machines, four of ten disks were wiped under jobs that ran on other workers. They went on writing deltas on a lost full layer, retention
passed it, and a power loss 40 s later left one without any state. Asking for every chunk would be exact, but costs a message for each. So workers count
the losses in the roster, and a committer replaces any checkpoint that was begun before too many of them. That is often needless, and costs one full layer.

## What else 25 machines showed

| fault | cause | remedy |
| --- | --- | --- |
| A job of 140 million records replayed for 72 s, and 9 s later began again. | Its checkpoint was paced, a twin began from the lost one, and a worker was left out as slow. The leader had changed, and knew of no loss. | The committer's heartbeat says that the checkpoint is lost. It is replaced flat out, and twins and exclusions wait. |
| That replay ran on 2 of 10 workers. | The job had one twin's share of the workers. | A replay that proves long begins anew on all. |
| The leader changed seven times in 65 s. | The starts for 163,000 iterations on 6 workers took about 4 s of its loop. | A limit on batches times workers. Workers that reread no input share one encoded lineage. |
| A sound job was called not deterministic. | The fallback ran old batches with today's code, in the hope of the same digests. | It never does. Equal digests would not have proved equal state. |
| A remake refused a batch, as its rows "came from other key groups". | The job ran on one worker then, whose few rows went into the manifest and into no block. | Such a batch has nothing to store. |

Widening every fallback at once was rejected: after a lost rack, a hundred small jobs would all load on every worker. An estimate from the
number of records would not know the cost of the user's code, or see workers that come back late. So the replay's own pace decides.

Two guesses were wrong. The refused batch came just as twins ended, but twins had no part in it. And a refit cannot skip its iterations when only
cached records are lost, since every group's replay needs the others' biases of that time. But the lineage has each model, so a remake runs 64
iterations with one shuffle a stage.

One run each, with 4 workers on 4 cores, and every checkpoint file deleted:

| job | |
| --- | --- |
| a refit at iteration 161,000 | 95,000 iterations were remade in 27 s, and the rest replayed in 7 s. The leader stayed. |
| twins at 250,000 a second, after 90 s | The replay went from 2 to 4 workers after 2.2 s, and then took 11.7 s. Its checkpoint counted 1.6 s later. |

## Coming back on too few workers

A run with more state than one heap first failed for another reason. All six workers were started at once, one was ready first, and the job was rebuilt on it alone
and ran out of memory. A job that has run never waited for more workers, since every moment is a delay. It now waits while its state cannot fit
those that are ready and others are missing. The size is the last measured one, or for a new leader the checkpoint's. With only that rule, the job started on three
of six workers, stayed uneven, and left two of them no room for a remake. So a job that runs nowhere also waits while workers keep arriving,
unless it has three times the room, and a remake that lacks memory deals its key groups by each worker's room. Storing the size with the checkpoint would be exact, at the price of a new field.
