# N290: a restore across the upgrade to V4 repeated rows

**How it showed.** A job of 721f7938 filled six partitions without a key, and had a few batches of 20,000 records. Its cluster was restored to a backup from before those, and started on the next release while the brokers were frozen.
The job upgraded itself and committed the same batches again. Once the brokers woke it wrote 284 rows a second time, and only then failed. Other partitions would have had rows dropped.

**Cause.** A marker with the job's own digest [vouches for a batch's rows](N120-sink-after-a-restore.md), which a publisher then passes over by their count in each log. That took equal rows to lie in equal logs.
But V4 [hashes a row's place](K2-rows-in-the-order-of-their-content.md#rows-without-a-key), and V3 its content. The reverse happens too: the forgotten run may have upgraded earlier than the restored one.

**Fix.** Markers vouch only for a job whose oldest known revision has V4. For others, each log needs the notice that an unlisted batch needs. Every publisher gives that, so only a restore shows the difference, and the job then fails before it writes.

| option | why not |
| --- | --- |
| Put the semantics in the marker | Consumers read markers, and a user's `LogSink` encodes its own. |
| Keep the hash of V3 | A lane cannot then place a row without spelling all its columns. A batch that is half published would still differ in its order. |
| Vouch again once the stored progress is past the upgrade | It needs the revision of a batch that retention may have taken, and gains only a restore during which the brokers are away. If they answer, a sink that is ahead fails the job anyway. |

**Left then, and [closed since](N291-rows-placed-by-what-no-digest-covers.md).** A restore also forgets a user's upgrade. If that numbered the steps otherwise and gave the very same rows, those of timers and windows lie in other logs. That follows from reading, and was not run.

**Tests.** `SinkAheadOfBackupTest` has both kinds of job. On real processes the job now fails with no row repeated.
