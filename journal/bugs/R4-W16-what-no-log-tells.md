# W16, N242, C13, E7, K3, W9, N616 and N811: what no log tells

All were **found by** the independent tests of earlier releases, and each was read again for a fix. For the first seven there are two histories that leave Takt the same bytes, and need different answers. So no fix is possible.

| id | one history | the other | what avoids it |
| --- | --- | --- | --- |
| [W16](W16-faults-move-records.md) | While the job is away, a record comes on time. A calm run has it in the batch of its stamp. | It comes a second late, and a calm run has it ten batches on. | `LogAppendTime` |
| [N242](N242-future-time-while-down.md) | The stamps 20, 1, 2: the first is wrong. | The last two were held up. | `LogAppendTime` |
| [C13](C13-clocks-and-cuts.md) | A lone job's clock is fast, on a quiet topic. It should follow the brokers'. | The brokers' is slow. Following it would hold every record back by as much. | `LogAppendTime` |
| [E7](E7-librdkafka-repeats.md) | librdkafka sends a stored batch again under a new epoch. | The application sends equal records after an error. | An id in the record |
| [K3](K3-first-to-resume-moved-the-watermark.md) | A partition is silent for the idle time, and then brings older records. | It stays silent, and its windows must close. | A longer idle time |
| [W9](W9-watermarks.md) | The first times are wrong. | They are right, and the rest are stragglers. | A filter in the job |
| [N616](N616-mirror-with-other-records.md) | A mirror repeats records after the submit. | A producer did, and the lost job scored both. | A mirror that copies exactly once |

W16's case of a new partition did have a fix, which is [T39](R4-T39-added-partition-has-no-proof.md). Its wait of 35 s is the price of keeping a held-up producer's records in their batches.

**[N811](N811-seals-of-a-worker-left-out.md) is open, and not impossible.** A job fails by name if deleted cuts are no longer in any reader's memory. More seals in the notes would only move the limit, and do nothing after a worker's restart.
The other job's lineage has the cuts, but it may be in another cluster, and it has no seals for a job with another interval. Nothing was built.

**Tests.** Marked: `ProducersTimestampsTest`, `MirrorTest.aRepeatThatComesAfterTheSubmitIsNotScored` and `AgreementTest.aJobThatIsFarBehindAnotherGoesOnAfterTheCutsAreDeleted`. `SequenceGapsTest`, `PausesTest` and `WrongTimesInOldDataTest` show what happens for E7, K3 and W9.
