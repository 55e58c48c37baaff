# N248: a new job's rows reach Kafka late

**How it showed.** On nine crowded cores a new job's rows were over 2 s late for up to 24 s. On [a hundred one-core machines](../measurements/hundred-machines.md) the first commits were 4 to 6 s late before any record had come,
and the sink needed 20 to 50 s to catch up. `benchmarks/first-kafka-job` shows it on one machine.

## Causes

- **The first commits.** Batch 0 opens when the source is pinned. The rest of the submit took 2.9 s, loading 1.3 s, and the readers' first connections 2 s. Those batches are empty, unless the load begins before the job is ready.
- **Cold code starves its own cure.** It needs several times the CPU, fills the core, and leaves the compiler a sixth of it. The compiler has about 25 s of work.
- **Set-up was mostly one thing.** Each Kafka client made its own TLS context. For a PEM key that hashes an empty password 10,000 times, and Netty does the same. That took 2.4 s of a node's start alone. A sink's opening makes a dozen clients.
- **The load and the brokers were cold too.** `takt load` fell 1.3 s behind its schedule in its first 3 s, and then sent a burst.

## Options

| option | verdict |
| --- | --- |
| Drive the decoder, the lane and the encoder directly | Not built. It leaves out the Kafka client and TLS, and must follow every change of the path by hand. |
| Scratch topics on the job's brokers | Not built. It needs ACLs, and 600 workers would load a user's brokers. |
| Sample the real topic | A new topic has nothing. A worker that joins a running job still does it, after its rehearsal. |
| **The node's rehearsal, with the job's own program and brokers in memory** | Chosen. It runs the shipped connectors unchanged. The brokers use the client's own selector, so their work warms it too. |
| A higher priority for the compiler | Not tried. It gets the core once the rehearsal is light, and under load the batches need it. |

## What each change gains

Two workers pinned to a core each, one broker, TLS, 200,000 records a second from the moment that the submit returns. A crowded machine and one run each, so small differences mean nothing.

| | worst, ms | late for | the submit takes |
| --- | --- | --- | --- |
| before | 9,314 | all 30 s | 8 s |
| a rehearsal on 6 workers for 25 s, and one TLS context for Kafka's clients | 4,457 | all 15 s | 36 s |
| 3 workers, and one context for Netty | 3,047 | 20 s | 36 s |
| numbers that fit their fields, less input, one round of hashing, and a warm load; not measured apart | 593 | 1.7 s | 35 s |
| 2 workers, and some rejects | 631 | 1.9 s | 35 s |
| the same for 15 s | 516 | 1.0 s | 25 s |

The limit is 20 s, for slower cores. Then 16 pinned workers and 3 brokers on a quiet 32-core EPYC, Java 25, 8 partitions in and 4 out, 670,000 a second. The last two rows ran in turn. Every answer was right.

| worst in ms, and for how long it was late | `--spread all --twin off` | `--twin on` |
| --- | --- | --- |
| before | 8,864, all 25 s | not run |
| workers and load rehearse | 1,160, 5.4 s; 1,125, 2.3 s | 926, 8.0 s |
| and new brokers warm their TLS | 874, 2.1 s; 756, 2.2 s | 850, 5.1 s |

On a hundred machines, without the brokers' part, a job on warm brokers took 417 ms at worst in its first 5 s. On cold ones its sink was 4.5 s behind for 20 s.

## Wrong guesses

- **That a larger private cluster warms more.** Six workers filled the core, and the compiler got 17%.
- **That any accepted record will do.** A lenient byte accepted 2^40, which sent most records through the slow parser. The real ones then undid the compiled stage.
- **That the job was late.** At one point commits took 0.7 s and answers 3 s. The batches' sizes showed that the load was behind.

## What is left

**400 ms from the first batch is not met:** the first 2 s are late. `-Xlog:deoptimization` shows why. The job's own branches on real data, such as a card's history, cannot be foreseen, and each costs a recompilation of its stage.
Three branches that only a new publisher's first row took undid the whole encoder. They are gone now, which was not timed apart.

While the optimizing compiler has a backlog, the JVM compiles methods without profiling, and then optimizes them on almost no profile. The rehearsal's rejects are then forgotten, and the first real one undoes the encoder again.
With `-XX:Tier3DelayOn=100000` that did not happen, and the worst answer took 563 ms in place of 706, in one crowded run each. It is not set, since it should slow every job that is not rehearsed, which was not measured.

- A job with resources, several sources, a registry or its own decoder has its own code cold. So has one on fewer than 8 partitions, one from an export, and one whose workers run another job.
- Batches that close during the rehearsal are committed after it, up to 25 s late. That is before the submit returns.
- The lane's warm-up stays, for the synthetic log and for upgrades. It has real input, and a rehearsal would take the core from a running job.

**Tests.** `RehearsalTest` and `SharedTlsTest`. The time itself has none.
