# The independent tests of pairs

Someone who wrote none of it tested [pairs](../../docs/pairs.md), the split of hot keys, the metastore's resigning leader and a refit's recovery. No row was wrong, lost, repeated or out of order.
The simulator failed one sound job as impure, and the pages promise more about keeping places than holds.

Each node was an unchanged process with a network namespace of its own: 3 metastore members, 2 coordinators and 4 to 9 workers. All shared four cores with a full build, at a load of 110 to 200 on 32 cores.
So rates were 300 to 2,000 records a second, and lateness was not judged. Jobs had `--twin on`, and a round counts below only if `jobs[].pairs` showed pairs when it began. Each run was made once.

## What is promised, and how it was judged

| promise | judge | result |
| --- | --- | --- |
| Either member gives the rows of a run without faults, once and in order. | A follower's rows and a second reading against a plain loop over `takt log dump`. For the test's own job, `takt replay` too. | held |
| Acknowledged input is never lost. | A producer's answers against the topic, and the sink against the loop. | held |
| A parameter applies from the batch that `set` prints, and new code from one batch on all workers. | Each row has its value and revision, and a hash of its card's history. | held |
| A split key gives the same rows. | A scan of count and sum. Its merge tells when it gets a sum of several records. | held |
| Impure code fails the job and names the stage, even if a partner is late. | Rows or state that depend on the process id. | held, 5 of 5 |
| A slow leader of the metastore resigns. | The status. | another led after 8 s of stutter, and after 6 s with 250 ms on its link |
| A refit's model is the same to the last bit. | All 2,000 models against a plain loop. | held |
| A lost or stopped member causes no new attempt, and a job keeps its places for 60 s. | `attempt` and `pairs` in the status. | **broke in some runs** |

## The runs

The test's own job has keyed state that depends on order, a parameter and a scan. *Time* adds timers and windows, and *table* a broadcast table. Its traffic has a hot merchant, a hot card, idle partitions and silences.

| commit | pairs | job | faults | right |
| --- | --- | --- | --- | --- |
| 05f44354 | eager | table, time | a member frozen while its partner dies; a joiner killed; `set` and `upgrade` around a frozen member; both members of the first place; a pair on an old and an empty disk; firsts cut from seconds; `stop` while a pair is lost, and `resume`; both leaders and a pair | 118,440 rows, 63,182 timers, 14,628 windows |
| 03d9843d | hedged | time | frozen and dead; a joiner's partner killed; `upgrade`; `set`; the first place frozen in turn; partners cut apart; a deaf member; all workers stuttering; the metastore leader's disk slow, then its death | 131,515 rows, 70,135 timers, 16,259 windows |
| 03d9843d | hedged | plain, 4 workers | one member killed, one frozen: no new attempt | 28,840 rows |
| 03d9843d | hedged | a burst of 56,000 records every 6 s, 90% on one key, which was split | frozen and dead; a joiner killed; all stuttering | 596,172 rows |
| 03d9843d | hedged | fraud, from Kafka to Kafka | a member cut from the brokers while one is frozen and its partner dies; frozen and dead; a member cut from the metastore; all stuttering; a stuttering metastore leader; a joiner's partner killed; both leaders | all 73,097 acknowledged |
| 4bb04948 | hedged | table, time | one member; partners cut apart; a joiner's partner; a pair right after an upgrade; a member cut from the metastore; `set`; a delayed metastore leader, and its successor killed | 193,974 rows, 103,644 timers, 24,030 windows |
| 4bb04948 | eager | fraud, 4 places with `--shuffle grid`, 2 lanes | partners cut apart; a joiner killed; one member of every place at once | 385,569 rows |
| 4bb04948 | none | refit, 5 workers | five kills, each followed within 2 s by an empty disk, the leader, the metastore's leader or all workers; the first in the load | 2,000 models |

## What broke

1. **A sound job fails as impure.** `testing/sim/run --log --pairs 731963` ends with `stage 0 is not deterministic: partners split hot keys differently in batch 7`, at 4bb04948 and 24d3ac7f. The pairs are eager, and members had run several
   batches on different cuts just before. A guess, not traced: the guard in `MarkedEntrance` sees a wrong guess of a cut before the bases do. It was the only failure among the seeds from 731900 that one core ran in 7 minutes, at least 64. It was not seen on real processes.
2. **A job gives up a place at once.** At 24d3ac7f, with 8 workers in 4 places and `--spread all`, one got SIGTERM. After 3 s its partner was "not needed", and two attempts left 3 places. At 03d9843d a frozen member of 6 had a place's key groups moved likewise.
   The loss of a whole pair also leaves fewer places at once, and at 03d9843d a job stayed on one place for 50 s while six workers were up. This costs only time.
3. **A single loss took the pairs away** while restarted workers came back, three times before 4bb04948, which addresses that.

On starved cores, jobs went without pairs for minutes, and the status said why. After the delayed metastore leader and the death of its successor, commits all but stood for about 20 s, while another cluster started on the same cores.

## Flaws of the test

- Two runs were ended unjudged, since their jobs did not get or keep pairs: a scan that sleeps for each record, and Kafka with 7 workers.
- In the Kafka run, the frozen broker ended with status 129 when the shell that had started the test ended. A frozen `sleep` does the same, so that is SIGHUP, and no fault of Takt's.
- A joiner or its partner was killed within a second of the status showing it. With state this small, it is not known whether the copy was still under way.

## Not tried

Lateness and catch-up; large state, state on disk and full rings; grids of more than four places; power loss and wrong clocks; archives, shadows and exports with pairs; a Kafka source with producers' timestamps; an upgrade from 2b5a7ad3.
Nothing showed whether the refit took a checkpoint within a replay.
