# N291: batches with equal digests could lie in other partitions

**How it showed.** From reading, in [N290](N290-restore-across-the-new-order.md). `RowOrderTest` then gave the same 4,000 rows of a window to two steps. Their digests were equal, and their counts in four logs were not.
After a restore, a publisher passes over a listed batch's rows by those counts, so it would repeat some and drop others.

**Cause.** V4 chose the partition of a row without a key by its place. For timers and windows that has the step's number and the key, and no digest covers them.
The kind is wider than was listed: an output without origin columns hides the whole place, so an upgrade that makes the same row from another record had the same effect.

**Fix.** A row's log follows only from what the digest covers. That is its origin if it shows an input record's, and else its own share of the digest. A lane has both. No release has V4, so it needs no new semantics.

| option | why not |
| --- | --- |
| Markers never vouch | It is the least code, but fails a restored job for which the right answer can be had. |
| Leave the step's number out of the hash | The path has the key and the marks of unions, which an upgrade can change too. |
| Add the places to the digest | Users compare digests between revisions and with plain loops. |

**Cost.** A publisher folds the columns of such a row, which was not timed. In an output without origins, one record's rows no longer share a partition once a batch has 8,192 records.

**Tests.** `RowOrderTest`. No restore with such an upgrade was run as a whole; `SinkAheadOfBackupTest` has one without an upgrade.
