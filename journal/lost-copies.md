# Making lost blocks again

**Problem.** With three of six disks gone, or every copy of one chunk, a job or a reader waited for ever, though the input and
the lineage were whole. The head named an older checkpoint, but nothing used it, and it nearly always shared the last one's full layer.

None of the alternatives below was built. They lost by argument.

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
| A second attempt beside the live one, which only replays | It is the way to make a large job's output again. It needs a second set of lanes, mail and supervision for one job. |

So one worker replays, with one lane for each seat that ran the batch, and stores a substitute with the same *rows* as each block. A
reader may then get any mix of originals and substitutes. That needs the placement as lineage: two bytes or less a key group, once for each attempt and checkpoint.
The price is that the whole state must fit one worker, which the main job's does not on one-core machines.

The worker does not find out which blocks are lost. It sends all of them, and a holder that has the original answers "stored".

Searches for blocks shared one budget of messages, so 256 lost blocks on 20 workers would each have waited 5 s for a round, and a
publisher starts its reads anew after 4 s. The oldest search now has a budget of its own.

On 6 workers and 4 shared cores, with 2.5 million records, one run each:

| lost | |
| --- | --- |
| every checkpoint file | 372 batches replayed from the start in 4.7 s; commits went on 11 s after the workers were started |
| every output file | a reader had all 2.5 million rows in 10 s, against 2 to 6 s with nothing lost |
| unpublished output of a Kafka sink | made from the checkpoint before it; the topics had 450,000 rows for 450,000 records |
