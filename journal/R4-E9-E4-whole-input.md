# E9 and E4: state or rows are lost though the input is whole (open)

**Found by** the review of the known bugs: both had been [called assumptions](assumptions.md), and their failing tests deleted.

**Cause.** Lineage is trimmed with the retention, whether or not the source still has the input. That is a choice of cost, so both are bugs. Only the second design below was built. The others come from reading the code, so E4 has had no new attempt.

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

**Where no fix is possible.** If the input is gone, nothing can be computed. If all five copies of the lineage are gone, and there is no archive, two runs on the same input that differ in a live cut, or in the batch from which a parameter applied, can leave the same bytes and owe different rows.

**Tests** that are expected to fail: `ThreeDisksTest.andFourWhichLeaveTheLineageAndTheInput`, `LostForGoodTest.aJobWhoseInputIsWholeOutlastsTheLossOfBothSides` and `SinkLossTest.rowsPastTheRetentionAreWrittenAgainIfTheInputIsWhole`. The second removes every checkpoint, so only the first design passes it.
