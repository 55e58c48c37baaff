# The independent tests of the fixes after 2b5a7ad3

Two tests on real processes, and a reading of every eased test. Each run was made once, on crowded cores, so none judges latency. Both tests were short, and none ran on the last of the fixes.

## The find

No job on Kafka could be submitted after [the source's package was split](../decisions/folders-and-words.md). It is fixed. No row was lost, repeated or wrong.

## What held

| run | code | result |
| --- | --- | --- |
| The fraud job from Kafka to Kafka with twins in step, 400 records a second. Five rounds of kills, freezes and an empty disk, on all four roles. | 36ba452e | 61,372 of 61,372 rows right |
| The same at 600 a second, beside another cluster and a build | 65824be6 | **No verdict.** It fell 88 s behind, and was ended early. 172,929 rows were right, and 44,430 had not come. |
| Lost cuts under two jobs, racing submits, cutovers with slips, added outputs, rows of 7.9 MB | 36ba452e | exact |
| Growth from one broker to three with kills, `delete` with the sink frozen, lost cuts at a change of leader | 65824be6 | 7,065 of 7,065 rows in each of three jobs |
| 12 nodes upgraded from 2b5a7ad3 one at a time, with TLS, twins, archives and a sink that was away | bbaee3dc, with the find patched | No running job stopped. 312,246 fraud records, 746 keyed calls, and an old export and archive were right. **The script failed** for the first lead below. |
| The archive's store fails during six `set`s and an upgrade; then kills, and seven restores | 65824be6 | About 61,000 rows right. The faults probably came before the change, so withdrawal was not tested. |

**Not tried:** uneven traffic, the fraud job without twins, stock Kafka, mirrors, small heaps, hundreds of `set`s, three lost disks, and all fixes of CSV, units and tolerant rules.

## Leads

- A job with an archive that 2b5a7ad3 had stopped, and that was resumed 2,000 batches behind, stood for about 50 s and refused a `set`. Its own upgrade probably waits for the sink's backlog. Its totals were not checked.
- `delete` of a cancelled job is refused although its restored job has published those batches. The advice to resume it cannot work for a fenced job, which leaves `--drop-unpublished`.
- `resume` of an exported job succeeds beside its successor. The sink stayed exact.
- A range that ends inside a batch differs from the live job in that batch. The manual now says so.

## Eased tests

Ten changes were weaker than they had to be. The reviewer's additions are in for nine, and were not read again.

| test | what it again catches |
| --- | --- |
| `UnknownCutsTest`, twice | An open reader that goes on in a topic of cuts made anew. A running job that goes on without cuts. |
| `ArchiveJudge` | A description from before a change that is another job's, or lacks packs |
| `RecoveryTest` | One lack of memory during a recovery that fails the job |
| `FilesTest`, `SchemaLogTest` | A change in the rules by which earlier jobs replay |
| `BodiesTest` | Wide rows that reserve nothing, and both new refusals of CSV |
| `AnsweredBatchesTest` | A refusal that comes after the takeover, or has no way on |
| `CheckpointRoomTest`, `HeadTest` | The audit is back. The storm runs with no older checkpoint: in two tries with one, the sides kept changing, so the case did not arise. `HeadTest` checks the marks for that case instead. |

Changed after that reading, and not checked independently: two tests of `RestoreTest` name a rebuilt jar, one of `KafkaJobsTest` accepts a lost skip,
and the earlier exports of `IngestUpgradesTest` claim a strict jar, with a new test for a tolerant one. Each had met a new refusal.

The tenth is an outside script for lost cuts under two jobs. Its replacement lets rows move after an accepted loss, and its load ends before two of the three deletions.
