# A range ended in records that no job had cut (E3)

**How it showed.** A frozen worker sent its seal after a range's submit, and the live job put a late record in another batch than the range had.

**Cause.** A range stored nothing, so nothing bound later jobs to its batches. [`UncutRecords`](R4-E3-uncut-records-of-a-range.md) waited 4 s, and guessed.

**Fix.** The submit stores one seal at the range's end, where none is there yet (`RangeEndSeal`). The first stored seal is final, so there is nothing left to guess.

The seal's time is the hard part (`LatestTimes`). A timestamp beyond it is ignored, and no later record can be earlier than it.

| time | verdict |
| --- | --- |
| Now | History that is loaded later would all be late. With `LogAppendTime` it would also move the records of an open transaction. |
| The last record's timestamp | One late record at the end would put all history in one batch. |
| Kafka's `MAX_TIMESTAMP` | It covers records beyond the end, and needs Kafka 3.0. |
| Read all records | Kept for up to 5,000 in a partition, and a second in all. |
| Bisect with look-ups by time | Kept for more. It starts at the present, and takes at most about 50 rounds for all partitions together. |

**Wrong guesses.** One append looked enough. But a seal is void if an earlier one has a later time, which is just the case of a late record. So the time is at least the last seal's, and the submit reads
the log again. Beside a job that holds back a record from the future, that job's next seal always came first, so a repeat gets ahead by twice the last round's time.

**Cost.** A range may make the topic of cuts, and then fixes the topic's batch numbers and the end of its backlog. It needs Write there. A login without it still gets a range of what is cut.
A producer's stamp in the future is now ignored by all jobs, where the submit waited or was refused. In a long uncut part, a stamp far in the future or a transaction's marker makes the seal's time the present.

**Tests.** `SealedRangeTest`.
