# K2: a keyed sink scrambled one key's rows

**How it showed.** A keyed step gave a running count for each card to a sink with `key=card`. Where a batch had several payments of a card, the counts lay in the partition in
the order of their random ids, so a consumer that kept the latest kept a stale one. With `outputWithOrigin`, a timer's row has the partition -1, and came before the rows that it followed.

**Cause.** Publishers need an order that is the same on any placement, and blocks had only the rows' content to give one. Every check compared a batch's rows as a set,
or used a job with one row for each record.

**Fix,** under semantics V4. A sink has a batch's rows in the order in which a keyed step after the output would see them. Blocks of [version 2](../../docs/formats/rows.md#hidden-columns) carry each row's place.

| option | why not, or why |
| --- | --- |
| the order within a worker's block | It changes with the placement, and a block that is made again has another. Split keys, and a sink's key that is not the step's, span workers. |
| a counter for each key | The runtime does not know the sink's key, and a stateless step has no key at all. |
| always show the origin | It changes users' columns, and still lacks the path and the step that fired. |
| the origin, hidden | The shuffle's order is already the same on any placement. A publishing stage would get it from its inbox for nothing. |

The block's version says which order applies, so the publisher needs no semantics. A batch of V1 to V3 is still written in version 1, also when it is made again.

## Where the shuffle's order was not enough

The first guess was that the order of a keyed step keeps each key's rows as they were emitted. It did for unions, joins, split keys, windows and timers of one turn. Four things were missing.

1. **Timers after the input's end** fire in rounds, and one can set an earlier one. The order was kind, time, key, round, so later steps saw the second before the first.
   No partition number is free for the rounds, and giving such a timer a later offset would change what users see. So later rounds get the last offset, and the time moves into the path.
2. **An iterative job's load** is many batches that a sink sees as one. Sorted by partition and offset, a key's counts from two load batches would interleave. A block has its `part` for that.
3. **The digest is a sum,** so code that emits from a `Set.of` passed every replay. That was harmless while rows were sorted by content. Now a block that is made again in another order could follow a half published one,
   and repeat some rows and lose others. So places with a path count in the work digest.
4. **A `Sink` with transactions** got blocks as the workers stored them. A shard now sorts its rows (`RowSorter`), on the disk if they do not fit, and holds the batch's first row until it has fetched the last.
   Several shards divide a batch by blocks and know no key, so a key whose rows come from several workers can still span shards.

## Rows without a key

The hash that chooses their partition was of the origin or of the columns. It is now of the place: the partition and the offset's upper bits, and for timers and windows the path too, since all of one time share an offset.
The lane that makes a row knows that, and the turn. The *width* needs the batch's number of input records, which a lane has only if stage 0's counts travel with the shuffle. These were weighed and not built:

| width | why not, or why |
| --- | --- |
| none: the origin alone chooses | A small batch goes to as many partitions as its input has, so batches no longer share a round of replication. A job with a short interval would fall behind after its upgrade. |
| from an earlier batch | Lanes run up to 256 batches ahead of the commit, so a burst would go to one partition for 25 s. |
| from the batch's input, as before | It depends on the cuts and on no row. |

## Cost

One thread ran 4 lanes on 100,000 records a batch from 8 partitions, with 200,000 keys. Times are the thread's CPU time for the whole job, in three runs in turn with 721f7938. The machine was crowded, so differences under 10% are noise.

| output | bytes a row, before and after | ns a record before | after |
| --- | --- | --- | --- |
| keyed `map`, with origins | 2.79, 2.79 (2 bytes a block) | 334, 338, 360 | 335, 326, 336 |
| the same without origins | 2.09, 2.76 | 307, 303, 297 | 331, 341, 303 |
| keyed `flatMap` of two rows, with origins | 2.74, 2.93 | 290, 283, 310 | 376, 446, 429 |
| running aggregate, number as key | 3.10, 5.51 | 810, 897, 813 | 899, 890, 911 |
| running aggregate, key of 12 letters | 13.83, 21.62 | 1,391, 1,436, 1,437 | 1,448, 1,450, 1,543 |

An aggregate's row pays for its key a second time, since the path has it and the runtime cannot know that a column does too.
Copying short paths word by word, and not in bulk, gained little: the `flatMap` then took 1.27 to 1.35 times as long as on 721f7938, where it had taken 1.30 to 1.58. 
A profile then showed where that goes: half of it in gathering the places row by row, a quarter in packing the paths and their lengths, and a sixth in the digest. The same kind of job, with 8 partitions and origins, took these ns a record in three turns:

| build | 1 | 2 | 3 |
| --- | --- | --- | --- |
| 721f7938 | 418 | 411 | 411 |
| places added row by row | 482 | 493 | 488 |
| gathered in bulk, with one loop over all paths' words; equal lengths packed without a look (from other turns) | 465 | 472 | 449 |
| **the same, with a loop for each index of a word** | 451 | 457 | 465 |

The bytes and digests are as they were. The 11% that remain are about 22 ns a row, for one more column to write, gather and pack, and three folds. Packing each of the row's other columns takes about 5 ns.

The main job ran unpaced on one worker with 4 cores, 500,000 cards and stored output, for 9 s after its warm-up. All digests were right. The later build has the release's other changes too.

| million events a second, in turn | 1 | 2 | 3 |
| --- | --- | --- | --- |
| 721f7938 | 2.65 | 2.70 | 2.88 |
| with places | 2.63 | 2.64 | 2.79 |

## Tests

`PlacesTest` holds the places of seven shapes of job against a real keyed step on 1, 3 and 16 lanes. The simulator's sink check now wants each log in the plain loop's order, in every seed with a sink.
`SinkOrderTest` adds sorting on the disk, refills and blocks that are made again, under V3 too, and shows that the check refuses the old order. The drill `keyed_order` fails on 721f7938.
The check's first model of a text key was wrong: it led with the key's length, which only an envelope does.
