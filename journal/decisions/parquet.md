# Parquet as a sink and a source

**The problem.** A trial as a new user found no way to or from a data lake. Rows piped through PyArrow had their lists as strings, and a file sink of its own got 1,406 commits in four minutes, 1,382 of them empty.

## The library

| option | why, or why not |
| --- | --- |
| `ParquetReader` and `ParquetWriter` with Hadoop's client jars | Not tried. Those are several times the size of Parquet itself. |
| parquet-floor, which stubs Hadoop's classes | Not tried. Its stubs stand in the packages of another project. |
| Hardwood | It needs Java 21, and Takt runs on 17. |
| **parquet-java's lower layers, with aircompressor's codecs** | Chosen. It adds 10.7 MB of jars and no native code. `ParquetFileWriter` and the column readers need no Hadoop, so Takt has only the loop over pages itself. |

That loop reads a window of each column and not whole row groups. It also checks every count before the library makes an array of it, since a run's header of five bytes can ask for gigabytes.

## Rows to records

| option | why, or why not |
| --- | --- |
| JSON, into the JSON decoder | Rejects would be readable, but no type is checked at submit, and a timestamp's unit is lost. |
| A decoder of its own | A third copy of the rules for names, rounding and units. |
| **Avro's encoding, into the Avro readers** | Chosen. The schemas are pinned, so a decoder reads no file. The price is that a reject shows its row as bytes. |

`files:` makes each file a partition. A lake's files are slices of time, so that would show a job the future. Here they follow each other, unless `partitions` says otherwise.

## Large files from small batches

| option | why, or why not |
| --- | --- |
| A small file for each commit, merged later | Readers would see rows twice or not at all during a merge. |
| Stage each commit's rows, and make files of those | All rows are written twice, and S3 gets ten requests a second. |
| **Put the commit off** (`ShardWriter.wantsCommit`) | Chosen. The stored output is the buffer. A fault costs the open file's work, and ownership is that of any sink of shards. |

A commit must show several files and store the progress at once. The `Ledger` does that with files that can be made only once, which a folder has as hard links and S3 as `If-None-Match`.
One object that is replaced by its ETag would be simpler on S3, but a folder would need a lock, which a frozen worker keeps.

## Types

A job's record of its outputs has only text and JSON for times, decimals and lists. So the sink pins the types that the code has at submit, and refuses code with others.
A `BigDecimal` has no fixed scale and a column has. Rounding changes money unseen, and failing stops all rows for one. So the row goes to `rejects/`, as one that is too large for Kafka does.

## Measured

The fraud job on 3 workers that shared 4 cores with the rest of the cluster, on a busy machine. Times are of `submit --wait`, and CPU is the workers', with compilers. CSV and Parquet ran in turn, and their digests agree.

| | CSV: s; CPU s | Parquet: s; CPU s |
| --- | --- | --- |
| reading 20,000 rows, twice | 2.6, 2.5; 2.9, 2.1 | 3.8, 2.5; 5.1, 2.5 |
| reading 5 million, twice (251 MB and 95 MB) | 10.7, 6.4; 30, 12 | 10.6, 7.4; 26, 14 |
| 20,000 rows in, and their decisions to the sink, once | | 3.5; 4.1 |
| 5 million in and out, once (164 MB and 46 MB) | 9.1; 20 to the store, and 2.0 s for `takt read` | 13.1; 31 |

So Parquet reads about as fast as CSV, and gains only where it can leave columns out. One thread writes a sink's rows. Neither side was tuned.

Two jobs wrote 1.4 million rows each, to SeaweedFS and to a folder, while their publisher was killed three times and frozen twice for 7 s. PyArrow found exactly the stored rows in the 27 and 133 files.

## Wrong guesses

- The sink first ended its files only if the job was not `RUNNING`. A job with an archive waits for its sinks after an upgrade, in that state, and would have decided nothing until the next roll. It now goes by whether the attempt runs any batch.
- During a stop it then committed each transaction, which left a file of one batch. It waits until it has the last.
