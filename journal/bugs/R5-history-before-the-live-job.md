# A shadow took history from before its live job as if it had all just come

**How it showed.** In the first run of the starter's example, the live job had `start=latest`, and its shadow read 20 days of history. The shadow then counted 11 payments in a card's last hour, where there had been one.
`takt compare` showed that. A promotion would have made it the live job's answer, for an hour, or for 30 days with a state that lasts so long.

**Cause.** A shadow has its live job's batch numbers, and so its clock. [The design](../decisions/shadows.md) assumed that a topic's batch 0 opens at its oldest record, whatever `start=` a job has. It opens at the job's start,
and all that is earlier falls in batch 0. The test of shadows had just this setting, but its state did not expire.

| option | verdict |
| --- | --- |
| A shadow with numbers of its own | State is stamped with its batch, so a promotion would have to stamp some with batches before 0, or the live job would have to leap. Its idempotency keys, archive and replays all turn batches into times by one origin. |
| New jobs take the topic's origin, and begin at a later batch | This would be right. But it changes the `batch` column and `clockMs()` of programs that have `start=latest`, and helps no job that runs already. |
| Refuse only programs with an expiry or a clock timer | A function may read `clockMs()`, and early records also lose their order across partitions. |
| Refuse a shadow that would read such records | Chosen. It can start later, or accept them with `accept=early_records`, which is right for code that goes by the times in its records. |

**Test.** `ShadowTest`.
