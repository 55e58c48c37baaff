# K3: the first partition to resume moved the watermark alone

**How it showed.** A producer with two tasks committed every 15 s, the second 0.3 s after the first. With a lag of 5 s, a fifth of the records were
late, though each partition was in order. In `PausesTest` the same input makes 192 of about 900 records late on 721f7938.

**Cause.** A partition was idle 10 s after its own last record, whatever the others did. Between two commits all were idle. The first to commit was then the
only one that held the watermark, and took it 15 s ahead.

**The wrong guess** was that the fault needs all partitions to be idle. After an outage of 9.9 s the first partition has never been idle, and a second that resumes 0.6 s later
has been for half a second. That made 53 records late. And tasks that commit half a round apart are never silent together for long.

| option | why not, or why |
| --- | --- |
| Kafka says that a transaction is open | What a reader sees of that depends on when it looks, so it would have to be stored with the cuts. It does nothing for a restart, an outage or another source. |
| after all were idle, wait the idle time | It misses that outage. |
| count idleness from when another partition was next heard | The second task's commit starts the first task's count, so it fails as soon as their order changes. |
| a clock in the carry that runs only while records come | It needs the same threshold for "come", changes the carry's format, and makes each batch's state depend on the one before in one more way. |
| pass a silent partition only as far as the others were an idle time ago | It needs no threshold, but one empty partition then delays every window by 10 s for good. |
| **the same, only for what a partition brings after a pause of its own** | A steady stream is as quick as before. It is state of the partition, and a maximum and a flag in the partial. |

**Fix,** under semantics V4. A front keeps its recent `Resumption`s. While a partition is silent, the watermark stays below the greatest front that has settled
(`Silences`). Half the idle time makes a pause: after a shorter one, the others still have the other half. A lower threshold would delay more sparse streams.

Each source's idle time is judged apart. The greatest of all would hold a job for a day after a weekend, if one source has that idle time and another an empty partition.

That leaves tasks which commit further apart than the idle time, and a transactional source beside a steady one. A burst shows how long its producer holds records
back, so its span is added to the partition's idle time. The age of its first record was the first idea, but then one straggler holds all windows for its age.
Bursts of records over 12 idle times old do not count, or loading history would delay the first windows by however long the job had waited for it.

A resumption settles in the last batch of its idle time, not after it. Otherwise a sparse partition would be idle by then, and a front of fewer than ten records is doubted.

**What stays.** A partition that is silent for the idle time beside one that never pauses is passed. So a transactional source beside a steady one loses the start of its first round:
248 records in the test, where 721f7938 loses that many in every round. Until that first commit, the input equals that of a source which stays empty, and there windows must close.
Likewise, if partitions fall silent more than the lag apart, the watermark goes to the last one's front after the idle time, as it must on a topic that has gone quiet.

Both are what an idle time means, so the manual has them, and the known issues do not. A check with real transactional producers, a lag of 2 s and 76 s of input agreed. Each window's count was right, and the four backfills that were run had the live run's late records.

| producers | late |
| --- | --- |
| three with pauses from 2 to 30 s; rounds of 4.9, 5.1 and 9.8 s; rounds of 15 s, half a round apart; rounds that double; two sources with idle times of 5 and 30 s | 0 |
| rounds of 15 s beside a steady partition | 63 of 750, all of the first round |
| the same with an idle time of 20 s | 0 |
| silent from 8 s and from 14 s, until 38 s | 18 of 730, those from 8 to 12 s |

**Cost.** Beside an idle partition, a stream with gaps of 5 s or more closes its windows 10 s later. A record costs nothing more. The partial has 9 more bytes for each source, and the carry is as it was.

**Tests.** `PausesTest`. Run against 721f7938, it loses records after an outage, a new or empty partition, and with two sources; its digests of V3 are that release's. `WatermarksTest.theSlowestPartitionHoldsItBackUntilItIsIdle`
let its quicker partition pause for 8 s, and now sends it a record in between. The simulator's `PlainWatermark` follows the new rules.
