# Independent tests of pairs as the default

Someone who wrote none of it struck [pairs](../../docs/pairs.md) together with the gate, calls, an archive and a promotion. No row was wrong, lost, repeated or out of order.
Latency and catch-up were missed.

Each node was an unchanged process, mostly with a network namespace of its own. The machine was shared, and its host at times kept back a fifth of all CPU time.
**Every run was short of cores,** so no time here says much, and far fewer faults were tried than planned. Each run was made once.

## What is promised, and how it was judged

| promise | judge |
| --- | --- |
| Each record has its one row, which is that of a run without faults. | The store and the sinks, followed and read again, against plain loops. Replays, a backfill and jobs from exports against the batches' digests. |
| Batches become visible in order, also through the gate. | Each partition's order, the markers, and when a consumer had a row against when earlier rows were appended. |
| Acknowledged input is kept. | Producers' and ingest's answers against the topic. |
| One leader at a time, each in a higher epoch. | Both coordinators' metrics, five times a second. |
| A call is scored once, and each repeat of its key gets the committed row. | Every try against the log and the loop. Keys' states and counters too. |
| A promoted job has its shadow's code and state from one batch on. | Only the shadow keeps a total for each card, and later rows must have it. |
| A job outlives its cluster. | Two restores from the archive into one sink, while the first cluster wakes. |
| Pairs really ran. | `jobs[].pairs` at the start of each round. |

## The runs

| commit | cores | what | result |
| --- | --- | --- | --- |
| fea03417 | 3 | Two jobs, one from Kafka to Kafka. | Ended unjudged in its second round: starved workers were left out as pausing. Without any fault it had `members have run batch 216 on different cuts`, which 236f279f addresses. |
| 6a6f9700 | 3 | Fraud from Kafka to Kafka, 300 records a second, a checkpoint every 2 s. With pairs: sparse input around a frozen member and its partner's death; a broker that sits out while the root's members and another broker are struck; three committers killed in turn; a stuttering member whose partner dies; a member on an old disk, and then its partner on an empty one. Without pairs, which it had given up: two workers cut one way; a worker cut from the brokers. | **Right:** all 145,672 acknowledged records. |
| 91bcb733 | 3 | The gateway's job with pairs, and a promotion. | Promoted at the ninth try, after 5 minutes. The script's time ran out, so nothing was judged. |
| 672475c9 | 5, then 15 | Four starts of `checker/check --together`, three with a cut-down storm. | No verdict. One ended at a mistake in the check. The others were ended, to change what [made it slow](outside-check-together.md#making-it-end). |
| 6b040db2 | 15 | `checker/check --together`, seed 937766. | **No verdict.** The promotion was refused four times, and the shadow was cancelled by hand. It was ended after 8 minutes and 8 rounds, with the gateway's job over 2 minutes behind. |
| 6b040db2 | 1 | `testing/sim/run --pairs`, 48 seeds from 8700000. | All pass. |
| 1ad32f4c | 15 | `checker/check --together`, started in the middle of a merge. | Ended after 2 minutes. |
| 1ad32f4c | 15 | `checker/check --together --short --calm 30 --busy-machine`, seed 654596. | See below. |
| 45a637a3 | 1 | `testing/sim/run --pairs`, 36 seeds from 8710000. | All pass. |

### The verdict on 1ad32f4c

It came after 17 minutes, and the run took 10 GB. A worker and the leader were killed right after the promotion. Then a worker was killed, frozen and cut off; a pair died and lost a disk; a node of every role was deafened, and split off;
each role lost two leaders in a row; and all nodes were killed, with an empty disk in each role. In the end the cluster was lost twice.

| heading | result |
| --- | --- |
| 1. Exactly once | Kept: 222,334 records from Kafka to Kafka, 311,681 to the store, 686,783 of the gateway's job with a promotion, 5 upgrades and 270 MB of state on disk, and 217,244 models. 228,327 batches were replayed. |
| 2. Order | Kept. The gate held rows or markers of 598 batches. |
| 3. Input | Kept. 1,009 requests with keys were sent 2,717 times. |
| 4. Leaders | Kept, through 4 epochs. |
| 5. Latency | **Missed.** From Kafka to Kafka, p99 was 543 ms, and catch-ups took 13.5, 12.7 and 9.7 s. To the store, p99 was 365 ms, and they took 2.1, 12.4 and 8.6 s. The cores were about 85% busy. It is not traced, so a fault of pairs is not ruled out. |
| 6. Calls | Kept: 8,421 keys, 493 of them with a try left open, and 3,224 looks at a key's state. |
| 7. Restores | Both kept. |
| Pairs | The fraud jobs had them at the start of 7 of 8 rounds, and the gateway's job at 5. |
| Forgeries | The run reported 8 of 9 changed lines as caught. The ninth was caught too, but the search for its breach stopped at a line break. With that mended, it was reported on the same record. |

After this run, the check's wait for the promotion's pause was removed, since it had not fired. No run has had that edit.

## What broke

- **The check's judge of order was outdated.** It demanded that no row is appended before one of an earlier batch, which the gate does on purpose. [Its replacement](outside-check-together.md#order-with-the-gate) has had no second reader.
- **On starved cores a shadow never becomes level.** While its live job is late, it runs 4 s of input and rests for 2 s, so it gains only at over twice the input's speed. With batches of 50 ms and a `set` every 10 s it made 14 batches a second of 20.
  `promote` is then refused, as the manual says. While the shadow rests, its status advises checking the workers' load and disks, which misleads.
- **Frequent `set`s slow a recovery.** Each one begins a new attempt, two with an archive, and a rebuild that is under way starts again. With a `set` every 10 s on 5 starved cores, the gateway's job took no checkpoint for over 4 minutes. That is like R4-D2, and costs only time.

## Not tried

The whole of `--together` to its end. A split hot key, a spare in place of a laggard, a broadcast table with timers, a fault inside a promotion's pause, and an operator's slips.
Joins were not aimed at a checkpoint, an upgrade or a `set`, though all of those were frequent. Power loss, wrong clocks, more than two places, and an upgrade from 2b5a7ad3.

## A second look at the judge of order

It was read by someone who did not write it. It convicts a consumer that had a row before an earlier batch's row was appended, which is the promise. It misses a row that was served early by less than that consumer's delay, and the judge by append times would not.
That one still runs where there is no gate, and cannot be right where there is one.
