# E9 and E4: state or rows are lost though the input is whole (open)

**Found by** the review of the known bugs: both had been [called assumptions](../decisions/assumptions.md), and their failing tests deleted.

**Cause.** Lineage is trimmed with the retention, whether or not the source still has the input. That is a choice of cost, so both are bugs. Each design below was built, and taken back.

| design | what it needs | what it leaves |
| --- | --- | --- |
| Keep the lineage from the job's start while the source has its first records | The [earlier attempt](E9-lost-for-good.md#both-sides-at-once) kept it for ever; this bounds it by the input's own retention. Retention must ask the source. `ParameterChanges` drops old values by `firstLineage`, so those must move from the job's record into blocks, or `set` is refused in the end. A full disk must be able to drop it. | Files, generators and topics without expiry still grow by 0.1 to 1.8 GB a day on five disks. |
| E9: keep one recent state on five holders, as the lineage is | The roster's level 5. With one side on five holders, checkpoints write 8 copies for every 6. | Five lost disks, which can take the lineage too. It needs no old input, so it also helps on Takt's own brokers, which trim theirs. |
| E4: a remake that feeds the sink | The first design, and a way for rows past the trim mark, which never falls. `Refill` counts rows backwards, one batch at a time, and a remake runs only forwards, so it must count from the sink's first batch. | Rows whose input is gone. |

The second is the one to build for E9. The earlier argument against it, that one more place can be lost too, only shows that five disks are fatal. It does not excuse four.

## The attempt: five holders on the second side

The commit "Try five holders for the second side of checkpoints" has it, in 13 lines of `BlockPlacement`. We had guessed that it needs a new kind of shelf. It does not: at level 5 a shelf of that side keeps its holders and gets two more.

| in the simulator | without | with |
| --- | --- | --- |
| four disks emptied, of 5, 6 and 8 workers, in a job older than its retention | state lost in all three | the job goes on in all three |
| `RecoveryTest`'s peak of buffers in overload, on 4 workers | within its bound | 204,614 bytes, against a bound of 191,444 |
| `OneSideTest` | not run again | 11 of 15 fail. Its helper expects a shelf to have three holders |
| `LostCopiesTest` | not run again | `aNewLeaderFallsBackForAnAttemptThatItTookOver` fails, which was not looked into |
| `RetireTest`, `StoreLimitsTest`, `DiskRoomTest`, the rest of `RecoveryTest` | not run again | pass |

So it works, and was taken back because it is unfinished. What is left:

- Lower the peak of buffers, [as for K1](K1-three-disks-took-both-sides.md#cost). The bound must stay.
- Have `OneSideTest` remove a side's files, since three disks no longer take the second. Run the other tests of the simulator, and those of placement at level 5.
- Let spares hold the extra copies where fewer than five workers have places, as they do for lineage. Check `UsualHolders` at the moment when the level rises.
- Time it.

## The attempt at E4: a remake that feeds the sink

The commit "Try a remake that gives a sink its expired rows" has it. It changes no format or message.

- A job that has an outside sink, and began empty, keeps its lineage from batch 0.
- `Refill` counts backwards to the oldest output, and then forwards from the sink's first batch. Its reads start the remake. If that is refused, it asks the operator as before.
- Holders take remade blocks below the trim mark, and keep them for a minute. So the mark need not fall, which stopped [the first attempt](L12-lost-sink-rows.md).

It brings the rows back:

| case | with the attempt |
| --- | --- |
| `rowsPastTheRetentionAreWrittenAgainIfTheInputIsWhole` | passes |
| the same with changed input | waits, and goes on once the loss is accepted |
| the rest of `SinkLossTest` | passes, but for the two cases that expect a wait though the input is whole |
| one Kafka broker, `--retain 5s`, a partition emptied | 0 of 7,450 rows missing |
| three Kafka brokers, `--retain 10s`, a partition removed at batch 609, output kept from 468 | 0 of 412,000 rows missing, and none twice |

It was taken back for what it costs every job with a sink, without any fault. In the simulator, on six workers and with a retention of 50 batches:

| | without | with |
| --- | --- | --- |
| most on the disks until batch 2,000 | 5.5 MB | 7.5 MB |
| until batch 5,000 | 6.2 MB | 12.2 MB |
| until batch 5,900, after a log is emptied at 5,000 | 11.3 MB, waiting | 35.9 MB, refilled |
| values in the job's record after 40 `set`s, 30 batches apart | 9 | 39 |

(The last test needs a space after each comma of its weights, which that commit lacks.) So the disks grow for life, and `set` is refused for good once the record is full.
Nor is it whole. It does nothing for a job from an export or an archive, or one whose lineage a release has trimmed. It replays the job's whole past, however late the first lost row is.
And only the remake's speed bounds a minute's blocks.

Left to try: a topic can lose only rows that it still has, so one anchor and the lineage could be kept as far back as the topic's retention. That bounds the disks and the replay,
and serves jobs from exports. It still keeps a week of lineage and values where the user asked for seconds, so the values must first move out of the record.

## What stays

**Where no fix is possible.** If the input is gone, nothing can be computed. If all five copies of the lineage are gone, and there is no archive, two runs on the same input that differ in a live cut, or in the batch from which a parameter applied, can leave the same bytes and owe different rows.

**Tests** that are expected to fail: `ThreeDisksTest.andFourWhichLeaveTheLineageAndTheInput`, `LostForGoodTest.aJobWhoseInputIsWholeOutlastsTheLossOfBothSides` and `SinkLossTest.rowsPastTheRetentionAreWrittenAgainIfTheInputIsWhole`. The second removes every checkpoint, so only the first design passes it.
