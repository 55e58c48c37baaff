# Publishing on columns

**The problem.** At 4 million rows a second and 24 partitions, a one-core owner takes 167,000 rows a second beside its computing. After [the stage](publishing-stage.md) each row still became five objects, which were sorted with a comparator.
And there were two paths: every owner read every block that was over 4 MiB, or that no gatherer had split within 0.9 s. So an overload multiplied its own work by the number of owners.

## The owner

Sections stay packed until all of a batch's are there. One task for each log then unpacks them into one array a column (`RowTable`), sorts row numbers by radix, and shows the sink each row in turn (`Logs.Packing`).
The sort takes one number of the place at a time, and only the bits in which the rows differ. Kafka's sink writes the key's digits and the JSON into the record batch, with no object for a row.
`RecordBatchWriter` takes a key and spelled headers for each record, so a row's own need no other path.

One thread's CPU time in ns a row, for 16,675 decisions in 25 sections, with keys, JSON and lz4. Java 17, three JVMs each, in turn. The cores also ran tests and a build, so all figures are high.

| | before | after | the floor, on a quieter machine |
| --- | --- | --- | --- |
| unpack; before, also encode | 264, 268, 275 | 48, 46, 45 | 20 |
| sort | 450, 416, 395 | 69, 58, 59 | |
| frame and compress; after, also encode | 583, 553, 503 | 743, 628, 605 | 199 with the sort |
| **all** | **1,305, 1,240, 1,170** | **860, 737, 712** | 219 |

So the sort by itself gains about 350 ns, and encoding without entries about 100. The record batches had the same hash in all six runs. The gatherer, which now copies column by column, was not timed.

No cluster was timed on a quiet machine. On five cores of a crowded one, `benchmarks/kafka 30000 5 6` had a p99 of 2.5 s at 42256899 and 2.9 s after, in one run each, and 4.3 s after with a build beside it. Every answer was right.
Commits took under 0.5 s in all three, so that lag is the sink's, and this work does not mend it.

## One path

- **A large block comes in instalments** of 8 MiB of sections, which owners ask for one by one. A block that was made again has its rows in another order, so each instalment carries a checksum of what was split. An owner that sees it change starts again.
- **A silent gatherer has stand-ins:** the next group's, and then each owner. All owners choose alike. A gatherer that answers other requests counts as busy, and is not even asked again.
- **In a backlog,** an owner guessed its memory from the whole batch, so from 2 MiB a batch it prepared one at a time. It now guesses from its own share. Gatherers split nothing early while owners are over 256 batches behind. Neither was measured.

## Batches that do not fit

| option | |
| --- | --- |
| Encoded rows in sorted runs on the disk, as [before](../bugs/C4-large-batches-at-the-sink.md) | Linear. But a disk may be full or hang, so it needs the passes too, and a watch on the disk. |
| Gatherers sort, and owners merge pages that they ask for | Not built. It moves the bound to the gatherers, which hold every log's rows. |
| **Sorted pages of packed rows in memory, and a further pass for those that do not fit** | No disk. A packed decision takes about 10 bytes, where its objects took 230. |

The price: the time is in the square again once an owner's *packed* rows of one batch outgrow its memory, which is a sixteenth of the heap and at most 256 MiB. Each row is still encoded once, but each pass has the blocks split again.
Owners do not make those passes in step. With 8 owners of 128 KiB and 150,000 rows a batch, each row was split 4.5 times; with 256 KiB, once.

## Wrong guesses

- **That `EarlyEncoding` could go.** An owner still needs several milliseconds for a batch, and it hides those behind the commit. It stayed.
- **That a pass has all its rows once all blocks are fetched.** Splitting now ends in a later turn, so a refill counted too few rows and wrote at the wrong index. `SinkOrderTest` showed it at once.
- **That an empty batch says how many blocks the next has.** Nothing is encoded until all sections are there, so that guess ended all early work. It is now the last batch that had any.

## What is left

- The owner is at about three times the floor, nearly all of it in the third row of the table. A profile has lz4 first. Reading the columns in sorted order takes two thirds as much, probably for cache misses; moving each column into that order first was not tried.
- Rank 0 is still the first publisher, and both twins still do everything.
- An owner still splits rows in a manifest, a refill's blocks, those that a sink of version 1 left half written, and blocks on which a gatherer's sink has thrown.
