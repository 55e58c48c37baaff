# K13: harmless gaps in offsets failed a job as lost records

**How it showed.** A stand-in log had the offsets that Redpanda gives three transactions: one is skipped at each start. `kcat` read all 9 records. The job failed at offset 0, said that the brokers had lost
records, and named no way on. A topic that was once compacted does the same. `accept=cleanup.policy` would have read both, but no message said so, and `reconnect` did not take it.

**Cause.** No checksum covers a record batch's offset, so `Cursor` demands that each batch starts where the last ended. That is what catches a flipped bit.

## Can a gap be told from a loss?

| rule | why not |
| --- | --- |
| Every copy has the same gap | That rules out one bad disk. But a follower copies its leader's gap, compaction that is turned on by mistake removes records from all copies, and there may be only one copy. |
| Both neighbours come in one answer, so no segment is missing | Compaction makes such gaps too. |
| One offset, just before a transaction's first batch | A removed batch of one record looks the same. |
| The gap lies before the end that the submit found | Those records may have been acknowledged and lost all the same, and a backfill would differ from the live job in silence. |
| The producer's sequence numbers go on | The gap may have held another producer's records. |
| The cluster's id says Redpanda | It would pass over its compaction too, and no real Redpanda was at hand to try it on. |

So none passes a gap by itself. What can be told safely is a gap from damage. An offset that is too high makes its batch overlap the next one or the log's end, and damage is in one copy.

**Fix.** A `Flaw` says whether all that is wrong is a gap. If every copy has one at that offset, the job fails with the missing offsets, both meanings, and `accept=offset_gaps`. `reconnect` takes that option, and a submit that meets a gap names it too.
Any other flaw keeps its message, so nobody is told to accept damage. The option sets the stored `gaps` that accepted compaction has always set, so no format changes. A source of 0dc1a56 is known by lacking that field, and takes the option only through an export.

Where gaps were accepted, a last batch with a flipped offset was passed on, and the cursor jumped beyond the log. It must now begin before the log's end.

**Cost.** With the option, a segment that one copy has lost is passed over if that copy is read. A replay from another copy then fails on its digest. Asking every copy at each gap would prevent that, at two more fetches for each of Redpanda's transactions. It was [built later](N311-one-copys-gap-is-passed-over.md).

**Result.** On that log the job failed with the new message, and had its 9 rows after `reconnect` and `resume`. Jobs with `start=latest`, a start time and `end=latest` ran with the option too.

**Tests.** `CursorTest`, `FetchesTest.aGapCountsAsOneOnlyIfEveryCopyHasIt` and `InputSafetyTest`.
