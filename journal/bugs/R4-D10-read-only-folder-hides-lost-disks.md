# With a read-only cluster's folder, brokers served on empty disks

**Found by** the independent test of input, at c9991584. It is the second case of [E8](E8-brokers-miss-a-loss.md).

**How it showed.** Three brokers acknowledged 100 records, and started again without their volumes. They served within seconds, and gave a new record offset 0.

**Cause.** `FoundingNote` only warned when it could not write, and `CatchUp` took the missing note as proof of a new cluster. The shipped systemd unit made the folder read-only.

**Fix.** A missing note proves a new cluster only where a note can be written, which a broker tries with a scratch file. Otherwise empty disks are a named loss. The unit now lets
the folder be written. The chart runs no brokers.

| option | why not |
| --- | --- |
| No broker serves without its note | A rolling upgrade under the old unit would stop sound brokers, for no gain: their empty disks are refused anyway. |
| Write the note before Kafka starts | A crash in between, or a second broker with the same folder, would report a loss in a new cluster. |
| A witness in the metastore | Brokers would depend on it, and volumes that are not mounted often include its own. |

**Cost.** A new cluster with a read-only folder starts only once the folder is writable, or the loss is accepted. Losing the folder together with all disks, or making it writable
only after the loss, still looks like a new cluster.

**Test.** `LostMetadataTest.brokersThatCannotNoteThatTheyServedDoNotServeOnEmptyDisks`. Its earlier form let the first founding pass, which no broker can tell from the second.
