# A partition was added beside a capped one (R4-T39)

**How it showed.** With `LogAppendTime` and no fault, a new partition's first record went to a later batch than its stamp named, while another partition overflowed `cap_bytes`.

**Cause.** A batch that the cap ends needs no later record, so it never passed [the count of partitions](R4-T39-added-partition-has-no-proof.md). One entry sealed all records in hand,
and declared every unknown partition absent for all the batches that they would fill, which lay in the future.

**Fix.** One rule for all batches: none is cut before its log has an entry whose time has reached the batch's end, and no entry's time lies beyond a count.
A capped batch that lacks such an entry has the brokers asked once its interval and `grace_ms` are over (`CappedBatchCount`), and then repeats its last seal with that time.
With `cuts=none` the count alone does. The format is unchanged, and entries of earlier releases still count.

| option | verdict |
| --- | --- |
| Seal only the records that the closed batches can take | A seal by time names all that was fetched, and another job's seal may too. The rule has to be at the cut. |
| Only limit the entry's time | The job would then run batches that no entry declares the new partition absent from, and a backfill would differ. |
| Count for each capped batch | A backlog would pay a round trip a batch. A count covers all batches before it. |

**Cost.** A job that is on time and overflows its cap pays the grace, a count and one more append for each batch. It was not measured.

**Test.** `NewPartitionTest.norDoesOneThatTheCapEnds`.
