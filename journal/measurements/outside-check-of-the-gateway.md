# The outside check of gateways and archives

## The problem

Calls for decisions, messages, counters, tokens and the archive each had tests of their own, and none under the others. [The outside check](outside-check.md) now has [one job](../../checker/README.md#the-gateways-job) that uses them all.

| choice | why |
| --- | --- |
| A user's job, and not more clients of the fraud job | That has no headers, counters or table. The price: a table makes every recovery a full one, so this job tries no partial recovery. |
| One loop for three clusters | An heir must be the same job to a caller, so no judge needs a case for restores. That view led to [N722 and N723](../bugs/N722-heir-changes-answered-batches.md). |
| The merchants' topic is read twice | A tombstone passes by every step of a `source`, so only a second source of `messages` shows its batch. |
| A parameter is sent under one `Takt-Token` until it is confirmed | The loop then takes its first batch from the answer, and not from the rows that it judges. |
| Some keys get one try | A repeat would hide a refusal that has stored its record. |
| The store is frozen when the old cluster wakes | With the store it failed after 1.5 s, before any commit. Without, it committed for 7 s. |
| Each doctored record names the words of its judge | Most lies trip several judges, so a promise's number alone would not show that one of them is dead. |

## Runs

All were on a machine with 32 cores and load averages of 60 to 175, so they say nothing of time.

| run | build | cores | seed | result |
| --- | --- | --- | --- | --- |
| the gateway's job alone, with its ending | bea3b69f | 5 | not kept | The judge could not read kcat's JSON, by the check's own wrong flag. With the lines split, all 132,934 records and 3,274 keys were right. 34 records were late ([N720](../bugs/N720-stamped-but-not-appended.md)), and the status showed [N721](../bugs/N721-archive-waits-in-silence.md). |
| `--short`, at a fifth of the rates | 6afdd37e | 5 | 773132 | **No verdict.** I stopped it after 6 minutes, before its storm. |
| the job alone, with the store away at the waking | 6afdd37e | 5 | 70749 | All 101,543 records and 1,695 keys were right. **Heading 6 failed its coverage:** the run was too short to try a revoked token. |
| `--short`, at a fifth of the rates | fb6854aa | 8 | 85248 | **Hung** in an upgrade ([N724](../bugs/N724-upgrade-before-the-sink-opens.md)). I stopped it in its fifth round, at 100 s a round. |
| `--short` with one round for its storm, at a tenth of the rates | fb6854aa | 12 | 378693 | **No verdict.** My shortened script failed at the last restart, for a folder that the real storm makes. |
| `--short --together 1`, at a tenth of the rates, without the timed outages, and with only a freeze and an empty disk of each role for its storm | fb6854aa | 12 to 15 | 439117 | All answers were right in 18 rounds, with the rolling restart and both restores: 622,564 records, 9,522 keys, 5 upgrades and 268 MB of state on disk. No record was late. The heirs were on time after 18 and 16 s. **Goal 5 missed,** with a p99 of 1.6 s. Judging took 2 minutes. |

No unshortened `--short` or `--together` is among these, and none had `--twin on`.

- On starved cores the sink took fewer than the job's 20 batches a second, and fell two minutes behind (N575). An upgrade waits for it, and calls get 409 meanwhile.
- Each new attempt begins the sink's opening again. Two parameters put the first row off for 45 s. That was not traced.
- A cluster that wakes takes its own pause for silent brokers, and moves the leads of the sink's partitions under its heir. No row was harmed.

## Tests that their authors changed

Since d0f25d2f:

| test | verdict |
| --- | --- |
| `CrowdedCoresTest.aRestartMakesNoBatchLate` | **Weaker for a while.** It lost its mark of N443 together with a change of the drill's scale from 5,625 to 400. The former case is back since. |
| `LargePublishingTest` | **Narrower.** It no longer holds that rows are split once. A new unit test has filed pages, but with a map for the disk, so nothing shows that a publisher files them. |
| `LagTest` | **A little weaker.** `allows(EVICT_SLOW_WORKER)` stands for "loses ground", and also holds for a job that is on time. |
| `SeatingTest`, `GatheringTest`, `PublishingStageTest`, `OtherPublishersTest`, `SpreadTest`, `EarlyCutTest` | As strict, for a new rule. |
| `HeirTest` | As strict. Its new wait keeps the forebear alive, which is the harder case. |
| `ClaimsTest`, `AppenderTest`, `TurnsTest`, `ExportTest` | As strict or stricter. The golden bytes of version 1 are still read. |
| the storm's `Trial` | **Weaker, within narrow bounds.** An iterative job on heaps under 10 KB may stand still during a fault, if the leader says why. It must go on afterwards. |
| `PatchesTest` | It holds a new rule, by which an index is synced only once its segment is closed. It has lost the case of a second failed sync. |
| `LateClearsTest` | It went with its code. |

The others only follow names and signatures, or have lost the mark of a bug and nothing else. No golden file of a release has changed.

## After the testers' fixes

`checker/check --short --keep --weed ...` at 79dfdd68, with seed 456335, took 17 minutes on 18 cores, beside a build on 14 others. **It failed.**

Goals 2 to 5 and 7 were kept through 15 rounds. Kafka to Kafka had a p99 of 154 ms, and the two heirs were on time 10 and 11 s after their submits began.

Goal 1 had 290 breaches and goal 6 had 48. All are of the old cluster's store and gateways, and are [N723](../bugs/N722-heir-changes-answered-batches.md). The woken cluster committed batches 12,481 to 12,499 with its old parameter before its job failed. Its store has those rows, and its counters
fitted no batch. At least 14 s **after** that failure it answered a repeated call with `limit` 3027, where the heir had answered 7028. We had assumed that a failed job answers nothing more. So one key got two answers, although the sink has only the heir's.

A job that has failed because of its heir should serve no call. That would have spared this caller, but leaves the seconds before the failure.
