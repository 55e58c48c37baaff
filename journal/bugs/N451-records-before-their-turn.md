# N451: on starved cores, records were in batches before those of their timestamps

**How it showed.** In [N370's run](N370-sink-timestamps-out-of-order.md#the-brokers-clock-settles-it) of `checker/check --short --twin on --seed 318664 --busy-machine` at 42256899, with 13 nodes on four cores. The brokers stamped the input.
235,306 records were before their turn. The status counted 108,999 late records, and the check found none. No row was lost or repeated, and a backfill made the same batches.

The logs were lost, but a copy of the sink's topic was left. From about a minute after a worker and a coordinator had restarted, single batches hold 3 to 5 s of one partition, which then has nothing for that long:

| partition | batch | its rows | the next batch with rows |
| --- | --- | --- | --- |
| 1 | 5818 | 1,386 | 5871 |
| 0 | 5853 | 1,020 | 5885 |

**Cause.** Two faults together give that shape, and a test shows each. That they are what happened in this run is inferred from the shape alone.

1. A node asked for the time six times at its start, and then every 30 s. If it took in all six answers 400 ms late, its clock stayed 400 ms behind.
2. A reader ignored any timestamp over 200 ms ahead of that clock, even a broker's. It fetches each record as it comes, so it ignored them all. A job that lagged by 5 s then sealed all those offsets with the time of the batch that it awaited.

An ignored timestamp also makes its record count as late, which explains the status. The seals were stored, so the backfill agreed.

**Fix.** A broker's timestamp is believed up to 30 s ahead. Each Kafka batch says who stamped it, so this does not wait for the topic's setting. A node asks for the time every second while all its recent answers took over 100 ms.
`ClockCheck` had a third way to set a reader back: it read its own clock after the brokers' answer, so a pause of 3 s there made a right clock look fast. It now goes by the time of the question. That was found by reading, and has no test.

| option | verdict |
| --- | --- |
| Only mend the worker's clock | The cluster's own time may be 10 s off, and a worker is still behind until its first quick answer. |
| Believe every broker | One whose clock is a day ahead would hold its partitions up for a day, in every job. |
| Judge a timestamp again at the seal | It shrinks the error to the clock's, but a job on time still moves records. |
| **Believe a broker up to 30 s ahead** | A broker that is ahead by less delays its records by as much. They used to go in whichever batch was open. |

**Wrong guesses.** The batches of 5 s suggested a clock that was 5 s behind. But their size is the job's lag, and any error over 200 ms will do. Nor was the clock read too early: it is read after the fetch.

**What this left.** A coordinator that took the lead before its first quick answer passed its lag on to the cluster. That moved records with their producers' timestamps: [N541](N541-a-standbys-lag-becomes-the-clusters.md).

**Tests.** `BrokersTimestampsTest.aReadersClockThatIsBehindMovesNoRecord` had batches 1, 1, 1, 1, 1 for 6 to 10. `SlowTimeAnswerTest.aClockThatOnlySlowAnswersHaveSetIsSoonAskedForAgain` stayed at -400 ms.

## N480: a twin whose clock was behind foresaw the wrong cut

A batch [runs ahead of its seal](../decisions/kafka-cuts.md#running-ahead-of-the-seal) if a later record comes before the grace ends, which only the reader's clock judged. A twin that was 50 to 100 ms behind could so run ahead after the other had sealed the batch as quiet.
Their cuts could then name different next batches, which fails the attempt. Now the record's timestamp must lie within the grace too. It was found by reading; the test is `EarlyCutTest.norFromARecordThatWasStampedAfterTheGrace`.
