# A dry run before the clock

**The problem.** [On 600 one-core machines](../measurements/where-the-time-goes.md#what-stands-in-the-way) 44 to 85 batches of a job's first 8 s were late, where 5 may be. Its own code was cold, most harmfully on the top merchant's owner.
[No rehearsal can compile that](compiling-on-one-core.md#what-is-left). The first output came after 7.8 s, and may take 30.

**What it rests on.** The synthetic log now lets its first batches be read ahead of their time, which [we had ruled out](warm-start.md) since an outside log cannot do that.
So the figures below hold for a source that has true records before the job begins. **They do not carry over to Kafka,** where a job's own code still starts cold.

## The design

The dry run is an ordinary first attempt, of a job that exists nowhere. That job has the complement of the real one's id, and shares only its loaded classes. [The manual](../../docs/warm-up.md#the-dry-run) has the rules.

| what could last or be seen | why it cannot |
| --- | --- |
| state, kept buffers, reads of keys | Each round has a `JobHost` and lanes of its own. The job's are never touched, so nothing has to be reset. |
| commits, the log's pages | Its `Scope` has a `DryMetastore`, which sends the real one a bare condition in place of each write. |
| blocks, pushes, trim marks | Holders confirm a block of a negative id, and keep nothing. No reader follows that id. |
| sinks, checkpoints | It has no followers, and its committer orders none. |
| failures, suspicions, counts | No heartbeat names the id, and the leader has no supervisor for it. |
| a leader that dies | One order has all rounds, and workers follow it by the clock. Nothing is stored, so the next leader begins anew. |

| choice | why |
| --- | --- |
| Another id, and not only another fence | With the job's id, one forgotten guard would be a loss: the dry committer's trim marks would let the real job's blocks go. |
| Rounds of 3 s from batch 0, and not one long run | A cold run falls behind, and then compiles a backlog's paths with full lanes. Rounds also run a start's own branches, and a round that is on time is the very thing that we want. One long run was not built. |
| The first attempt keeps the dry run's places | Workers are chosen by the CPU time that their hosts keep back, which is highest on those that have just worked. The cold spares would have been chosen. Not measured by itself. |
| A round's lanes are not interrupted | An abandoned call is otherwise interrupted after a second, and its worker restarted after four. That would break a class that loads a model for 10 s. |
| Nothing for Kafka | An empty topic has no record. A busy one has its origin fixed at the submit, so each second of a dry run would be a second of backlog. Records from before `start=` would also reach code that was never to see them. |

It replaces the read-ahead of stage 0, and the wait of up to 10 s for one-core workers' compilers, which [had gained nothing](compiling-on-one-core.md#on-170-machines).

## On 170 machines

The questions were whether the first minute is on time with the top merchant at its full rate, also at three times the rate and with two workers on a core, and how the new repairs fare.

One-core virtual machines with Java 25 and TLS had a worker's load on 600: 1.125 million events a second, 600 partitions, and 260,000 a second on the top merchant. Each run had new processes. Hosts kept back about 1% of the mean worker's time, which is calmer than the 600 were.
These are all runs of the lease, one of each, in about 90 core-hours. Times are ms from a record's arrival until the slowest reader has its row. All 5,927 digests of their rows were the plain loop's.

| | workers that computed | rounds | first output | first minute: p99, worst | late batches |
| --- | --- | --- | --- | --- | --- |
| before, 114d6c0d | 150 | | 5.0 s | 659, 851 | 12 |
| until a round is on time, 4de5481b2 | 150 | 2 | 10.5 s | 254, 330 | **0** |
| the same, in three zones | 150 | 5 | 19.4 s | 238, 377 | **0** |
| and until the compilers take under a third | 150 | 4 | 16.1 s | 227, 300 | **0** |
| three times the rate, with 600,000 a second on one more merchant, for 45 s | 150 | 7 | 25.4 s | 417, 563 | 13; the first three by their readers |
| two workers a machine, at 1.36 million | 168 of 340 | 5 | 19.8 s | 268, 350 | **0** |
| the same with `--twin on --spread all` | 336 | 5 | 27.1 s | **11,218, 11,499** | all |

Batch 0 was committed 57 to 104 ms after its close, where it had taken 579. In the first 10 s the optimizing compiler took 6 to 10% of a core in place of 23.
The old build is not the dry run's parent, and lacks the cheaper sums of split keys too.

| round | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the slowest batch, until the median worker knew it done | 687 | 237 | 180 | 161 | 141 | | |
| ms of compiling, at the 90th percentile | 3,433 | 2,528 | 1,634 | 1,196 | 745 | | |
| the slowest batch at three times the rate | 1,892 | 375 | 281 | 210 | 194 | 174 | 175 |

The first run ended its dry run at 149 ms, with compilers that still wanted two thirds of the core. That leaves slower hosts no slack, so the compilers now count too. What that gains is within the noise.

**Two computing workers on one core still fail.** No round got under 2.2 s, and compilers wanted the whole core throughout. The backlog reached 11 s after 10 s, fell to 6, and was 10 again at 65 s.
Sixteen of its workers had also come too late for the dry run, so the job did not keep its places. With the defaults, only one worker of each core computes.

**The readers are now the coldest part.** They had batch 0's rows 95 to 160 ms after its commit, and 250 at three times the rate. Later ones take about 25. No dry block is pushed to them.

The faults of those runs, at 4de5481b2:

| | late batches | worst |
| --- | --- | --- |
| ten die, twice | none; all had partners again within 5 or 6 s | 387, 365 |
| a whole pair dies 40 s later | 14; caught up in 1.6 s, with 54 key groups rebuilt | 1,585 |
| one of three zones, with both leaders | **128 of 600,** the last after 58 s | 1,145 |

## On one machine

[24 workers on 32 cores](a-crowded-start.md), at a million a second: two rounds, and the first output after 9.8 s. None of the first 300 batches was late, where 14 had been, and the slowest commit took 58 ms in place of 730.
None of the 1,370 in calm, stalls, deaths and freezes was late either, and all digests were right. A second run of 35 s had none, and 54 ms.

## What went wrong

Jobs without a dry run now offer themselves a few milliseconds sooner. That turned five seeded tests red, and most showed real faults, such as [a worker left out on one sample](../bugs/R6-one-sample-convicts-in-a-backlog.md),
[slow writes that went untold](../bugs/R6-slow-writes-go-untold.md), and [a checkpoint's start on crowded cores](../bugs/R4-checkpoint-start-makes-a-batch-late.md#it-came-back), which is only eased.

## What is left

- Spares have no part in it, so one that joins has the job's code cold.
- Holders write nothing, and no checkpoint or publisher runs. Only the rehearsal warms those.
- A value that is set during a dry run reaches only the job, so later rounds call its functions with the old one.
- A job with a seed, or any source without records for it, has none.
