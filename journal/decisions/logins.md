# Passwords, ranges and new columns

## Passwords at rest

0dc1a56 stored a Kafka `config` file's text in the job's record. A search of a metastore member's log found the password. The options were weighed on paper.

| option | why not, or why |
| --- | --- |
| Store the path, and read the file on every node | The file was documented as needed on the coordinators alone. It does nothing for a password in an address or an option. |
| Encrypt each pinned text | Every place that opens one needs the key, and options stay in clear. |
| **Encrypt the job's whole entry, below the `Metastore` interface** | The engine does not know of it, and no commit pays: a commit checks the entry's version and never reads it. |

We first derived the key from the secret and stopped there, having assumed that the secret never changes. The manual says that it may, and every job would then
have been unreadable. A file for the former secret would lose all jobs for anyone who follows the released steps. So each coordinator notes its keys in its own folder.

## Changing them

An upgrade could have carried the new login, but it needs a checkpoint by the old code, and that may need input which the old login no longer gets. So
`reconnect` asks nothing of the running job. A hash of the pinned texts is in each heartbeat, and a worker with another one loads the job anew. That costs
a recovery from the checkpoint. With a broker that had been restarted under a new password, the command took 3.6 s on three shared cores,
and the sink then had each of 80,001 rows once.

## A range of a topic

Cutting by a count of records, as for files, would be quickest. But the refit's features follow the batch clock, and would then differ from those that the live job
scores with. The live reader has the right batches, but waits for all of its partitions, so none can end alone. `RangeReader` is therefore a small reader of its
own that cuts by timestamps. Asking the broker for the offset at `end` was dropped, since one timestamp far in the future would have cut the range short.

## New columns in a sink

A row must have the same bytes for life, because a half-written batch is finished by whoever publishes next. Showing old rows with the new column as null, as
readers do, would change their bytes and their order. So a row is spelled with the columns that its block has. A replaced publisher that meets a wider row stops.
A new output would need new logs in a plan that never changes, so it stays in the store.
