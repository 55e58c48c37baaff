# N720: a slow append made records late in a calm run

**How it showed.** With [a grace of 5 ms](../decisions/kafka-rounds.md), thousands of records were in a later batch than their broker's stamp at the start of a load, on a hundred machines. Each was scored once, but a job that had been down would have cut them otherwise.

**Cause.** A reader closes a quiet batch by asking the leader where its log ends. Kafka reads its clock first, and then unpacks, checks and writes the records. The question does not take the log's lock, so it misses an append that is stamped and not yet written. A large or cold one takes tens of milliseconds.

| option | verdict |
| --- | --- |
| A longer grace | It has no bound to go by, and costs every quiet batch. |
| Every question takes the log's lock | That also waits for each fsync, on followers too. Not built. |
| **The question takes the lock only while an append has begun and has not moved the end** (`StampedAppends`) | Kept. Its cost was not measured; it is one entry in a map for each append. |

3 workers, 3 new brokers and the load on 5 crowded cores; 12 partitions, no twin, and 200,000 records a second for 6 s after an idle start. The builds ran in turn:

| | late of 1.2 million |
| --- | --- |
| 6afdd37e | 9,247, 6,131, 719 |
| fb6854aa, with the fix | 0, 0, 0 |

The last run took a second attempt, and its logs were not kept. The fix has not run on several machines, where a broker's clock that is behind can still make records late. Unchanged Kafka keeps the gap.

**Test.** `StampedEndTest` asks for the end all through slow appends. Without the fix, a question 45 ms after a record's stamp got an end without it.
