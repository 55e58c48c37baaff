# X2, N214, X4: `delete` and `rollback` lost data without being told to

## `delete`

**How it showed.** With the sink's broker frozen, `cancel` and `delete` both exited with 0, and 2,130 of 2,690 committed rows never reached the topic.
The same ended a job that had failed after a restore, whose batches [were in neither sink](N214-batches-in-neither-sink.md).

**Cause.** `stop` waits for the sinks, and `cancel` and a failure do not. `delete` asked only whether the job was active.

**Fix.** `UnpublishedRows` compares each sink's stored progress with the log's head, and reads on until the first batch with rows. If there is one, the deletion is refused and names the batches.
A log that cannot be read within 3 s, or is damaged, counts as having rows. The check holds only for the job's last attempt, so a resume meanwhile repeats it. `--drop-unpublished` skips it.

| option | why not |
| --- | --- |
| Refuse whenever the progress is below the head | An idle job's last batches are always unlisted at a cancel, so every such deletion would be refused for nothing. Operators would learn to add the flag. |
| Ask the sink what it lists | The sink is away in the very case. After a restore it lists the same numbers with other rows, so it would give leave to delete them. |
| Have `cancel` wait for the sinks | That is `stop`. A cancel must work when the sink never returns. |
| Publish for jobs that do not run | It needs their code on the workers, and a job that failed because of its sink would never end. |

**Retention** needed nothing: `Retention.isSpare` keeps every batch after the stored progress, also for a job that does not run. That now has a test.

**Cost.** The progress is stored twice a second, so a busy job that is cancelled is nearly always refused, even if the sink has most of the named batches. A digest does not say which output has the rows, so rows that stay in the store count too.

**Wrong guesses.** The first version read the head of every job, and so could not delete one without a sink whose head is damaged; `ContainmentTest` showed that. Its patience was 5 s, as long as a caller's.

**Tests.** `UnpublishedRowsTest`; in `SinkAcrossRevisionsTest`, `aJobIsDeletedOnlyOnceItsSinkHasAllRows`, `orOnceTheOperatorGivesThemUp` and `batchesThatAreInNeitherSinkAfterARestoreKeepTheirJob`.
The last replaces an expected failure, which wanted the new sink to begin where the old one ends.

## `rollback`

**How it showed.** An upgrade to the first code was refused, since it lacked a state. A `rollback` to the same code erased that state, with exit status 0.

**Cause.** The command was an upgrade with `--drop '*'`.

**Fix.** It takes `--drop` itself. One waiver stays, `takt.options`: going back to the earlier options is what a rollback is for, and loses no data. Naming those options among the drops would have been simpler, but a state may have an option's name, as in the checker's drill.

This also takes the loss out of [N246](R4-N246-rollback-after-two-upgrades.md). A rollback still passes over a revision that never ran, but drops nothing unasked.

**Cost.** In an incident, a rollback of an upgrade that added a state or an output takes a second command.

**Test.** `HeirsTest.aRollbackLosesOnlyWhatItIsToldToDrop`.
