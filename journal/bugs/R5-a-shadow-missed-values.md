# A shadow that was far behind missed values, and was promoted with wrong state

**How it showed.** A shadow was stopped while its live job got thirteen values of 60 kB and then some small ones. After a resume it ran all those batches without a word, some with an earlier value.
Its promotion gave the live job that state, so later rows were wrong. A shadow that reads a long history is as far behind as a stopped one.

**Cause.** A shadow took whatever values the live job's record had after the last batch that it had followed. But replaced values leave that record, for [blocks](R5-T55-old-values-move-to-blocks.md) or with the retention.
A shadow took all at once, so its own record filled, and it took none for a while. Once the large values had left the live job's record, the rest fitted, and passed for all. Until then it was started and failed ten times a second.

**Fix.** `ValueFollower` takes one batch's values at a time, and reads the live job's blocks for those that have left its record. A shadow with a crowded record takes each only when it gets to that batch, so its checkpoints make room.
If the live job's retention has passed a value that the shadow lacks, earlier ones may be gone. The shadow then runs no further batch, fails, and says so.

**Test.** `ShadowsTest.aShadowThatIsFarBehindTakesTheValuesThatHaveLeftTheLiveJobsRecord` and `aShadowFailsIfValuesThatItLacksHaveExpired`.
