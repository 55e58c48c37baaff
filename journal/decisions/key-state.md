# A key's state as of the last commit

**The problem.** `takt state` read the key group's chunks of the latest checkpoint, which was 8 to 44 s old. A caller who had a decision could not see the state behind it.

| option | why, or why not |
| --- | --- |
| Order a checkpoint for each read | Seconds, and a delta of all state. |
| Read the lane's newest value, and hold the answer until that batch commits | Waits for a commit, and for ever while a batch is held, which is when one wants to look. |
| Keep committed versions | Every write would pay. |
| **Undo later batches on a copy** | The undo log has it all already. A job pays nothing until a read, and then a scan of that log only if the key has changed. |

**Never less than was seen.** The client reads the log's head through a quorum, and names that batch. A worker answers once its own attempt has confirmed it. A fenced worker never hears that, so it needs no lease.
Either twin can answer.

**Finding the worker.** The coordinator would be a further hop and a further thing to be up. The manifests' owners are noted only now and then. So the client asks any worker, which names the owner in its attempt, and two more every 60 ms.

**Not making batches late.** A lane's task reads for about 1 ms, and then rests nine times as long. Work is counted in look-ups, so the simulator runs the same code. One key may take 100,000.
The 0.2 µs for a look-up is an estimate, and state on disk takes longer.

**Jobs that do not run.** A stopped job's checkpoint is its last commit, so the old way stays for that, and for keys that are too large. A finished, failed or cancelled job has its last state nowhere.
A last checkpoint would make every bounded job slower. The remake of a lost checkpoint already did all that is needed, for another batch, so it is asked for that one.

## Numbers

`WORKERS=2 CORES=1 benchmarks/key-state 200000 6`: the fraud job at 200,000 a second, with the whole cluster and the HTTP callers on three cores of a busy machine. Three runs of each, in turn; times in ms.

| | 721f7938 | now |
| --- | --- | --- |
| how long the answer had been outdated, p50 | 3,800 to 5,000 | 0 |
| one caller: a read, p50; p99 | 8.3 to 8.8; 30 to 33 | 4.9 to 5.6; 24 to 28 |
| 16 callers: reads a second | 136 to 170 | 474 to 549 |
| close to commit, p99: no caller | 32 to 39 | 38 to 42 |
| one caller | 40 to 44 | 41 to 57 |
| 16 callers | 62 to 92 | 64 to 69 |

A read still asks the metastore for the record twice, the head and the roster, and parses the job's shape. Its floor is one quorum read and two hops to workers. It was not profiled.

## Tests

`CollectionStormTest` reads lists and maps up to 11 batches behind a lane. `TracedJobTest` has a client read without a pause through storms, a third of them with state on disk, and holds each answer to the committed rows.
Both fail if the undoing is left out, and the second if a worker may be one batch behind. `ModelTest` reads a cancelled job.

Of 400 such storms (`-Dseeds=400`), one fails, and not on an answer. In seed 2091 the scenario's own job waits for a missing worker, since it finds the others' 8 kB heaps too small. [The scenario now allows for that](../measurements/testing-repairs.md#in-the-simulator).
