# Several sources and sinks

**Problem.** A payments team has transactions, merchant profiles, a blocklist and chargebacks in four topics. A job had one source, so
another stream processor had to merge them, and that merge was neither exactly once nor repeatable.

Only the chosen designs were built. The others were given up on paper, and have no numbers.

## Sources

The engine reads one `Source`, and `CombinedSource` puts several behind it. What had to be decided is how partitions are numbered, since a number
fixes a partition's key group, and the order in which a key sees its records.

| numbering | why not |
| --- | --- |
| Side by side, with new partitions appended as they are noticed | A backfill notices them at once and numbers them otherwise, so it would order a batch's records otherwise than the live run. |
| Interleaved: partition x sources + source | 600 partitions beside three small topics make 2,400, mostly holes with a cut in every manifest. Adding a source renumbers all. |
| **10,000 x source + partition** | Chosen. It survives growth, leaves a lone source as it was, and can be read in a row of `rejects`. The engine takes a set of numbers where it took a count. |

All sources share the earliest origin. Kafka's stored cuts are times and not batches, so a topic is cut alike under any origin. With the latest
origin, all earlier history would fall into batch 0, and a backfill would join old payments with today's profiles.

A source's unread input holds the watermark back by that source's own rule for a backlog. A source without watermarks has no say, so a window over its
records could silently find them late. That is refused when the job is defined.

## Broadcast tables

A lane can rebuild some key groups from the checkpoint while it holds others at the last commit, so no single version of a table serves a lane.

| design | why not |
| --- | --- |
| The table in the carry | It has 128 KB, is stored in every manifest, and keeps batches from overlapping. |
| A parameter that the coordinator sets from the topic | Each change starts an attempt, and a backfill would switch at other batches. |
| A copy in every key group | Up to 16,384 copies, in memory and in each checkpoint. |
| Every lane reads the table's source | Copies would need a checkpoint, an undo log and cuts of their own. |
| One owner, which is always rebuilt and sends the table to all | Recovery stays partial, but one worker sends 600 MB for a table of 1 MB in each attempt. |
| **Keyed state, whose owners send all of it after each assignment and then only changes** | Chosen. A copy is a cache, so checkpoints, undo, moves, twins and exports needed no change. |

The price is that such a job keeps no parcels, so one loss replays all groups, and that it is not upgraded in place. A copy counts the key groups that
have sent their rows, and refuses a look-up unless all have. That check found the one mistake: a warm-up's lane stands for eight, and heard itself eight times.

Records reach `lookUp` by a hop to their own lane. Running it inside the stage before would save a barrier, but a union opens its steps in two
stages, and a hot key's second round runs after later batches, so either could see the wrong version.

## Sinks

Laying the sinks' logs side by side behind one publisher would have left the engine alone. But a batch's rows wait for all rows of the batch before, so
a sink that is away would stop the others, and a sink with transactions has no logs. So each sink has its own publishers and progress. The first
keeps the former paths in the metastore.

## Checks

- 2,500 seeds with four sources, a table and up to three sinks passed. An earlier one, 243, showed that the warm-up paired two batches' cuts by their
  index, which breaks once a partition appears in the middle.
- The first run of `benchmarks/sources kafka` killed a worker that had already been left out, and so proved nothing about recovery. It now uses `--spread all`.
- On Kafka, with 2 warm workers and one broker on 3 shared cores, 11 partitions and 5,000 payments a second, the median from close to commit was 174, 164 and
  167 ms with four topics, and 163, 161 and 162 ms with one merged topic. Idle, it was 69 to 80 ms against 62 to 64, as each topic stores its own cuts.
- `LaneBenchmark 4 256 1000000 100000 300` has the fraud job's lanes at 485, 629 and 399 ns an event before the change, and 612, 484 and 434 after it, on a
  machine whose own speed varied as much. A record of a job with one source runs no new code.
- The other figures are in [the manual](#speed).

## Speed

`benchmarks/sources files` runs `PaymentsJob` in turn on four folders and on one into which they are merged, and checks that the rows are equal.
These are the times from the first cut to the last commit in the last three of four runs. The whole cluster, with 3 workers, had 3 AMD EPYC
cores of a busy machine, so the spread is wider than any difference.

| payments | four sources | one merged source |
| --- | --- | --- |
| 1,000 | 0.28 to 0.38 s | 0.26 to 0.35 s |
| 2,000,000 | 5.8 to 11.2 s | 7.3 to 10.8 s |

`benchmarks/sources kafka` runs it from four topics to two and kills a worker. It compares the sinks with a calm run's and with the known answers.
