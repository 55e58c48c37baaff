# N203: a kept record held a job again with each partner

**Found by** the reading of [its first fix](N203-poison-kept-by-a-join.md). **State:** open; fixed for a throw in the join's own stage.

**Cause.** A skip named one pair in one batch, since nothing tells which of its records is bad.

**Fix.** The operator can tell. The message names both records by a hash of the join, the side and the content, and a skip of one (`Skip.Joined`) rejects all its pairs from then on.
To remove the record from the state would need its key, and its later pairs would be missing without a reject.

**Cost.** Such a skip never ends, and from then on each of the job's pairs pays for the JSON of both records. That made a join ten times too slow, which is [T66](R4-T66-a-skip-slowed-a-join.md).

**Left.** A stage after a further shuffle does not know a pair's records. [Sending their hashes along](N252-skip-of-a-sound-partner.md) would make every join pay that cost.

**Tests.** `PoisonedPairsTest.oneSkipPassesAllPairsOfAKeptRecord`. `soItDoesIfALaterStageThrows` is expected to fail.

**An upgrade that added a field ended the skip,** as the independent test of these fixes showed, so the record gave a row or held the job again. The name hashed the record's whole JSON. It now leaves out null fields (`aSkipOutlastsFieldsThatAnUpgradeAdds`).
An added primitive reads as zero, and still ends the skip, as a dropped field does: `soItDoesIfTheFieldIsAPrimitive` is expected to fail. To leave out zeros too would give a record that throws for a null the name of its sound twin with a zero.
A full fix must store a name with each kept record.
