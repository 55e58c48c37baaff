# A13: a change of unit passed, and numbers were rounded

**Found by** the independent test of decoders. **State:** open; fixed in part.

**How it showed.** After Debezium moved a column to microseconds, times were 1,000 times too large. The double 250000.01 became the float 250000.02.

**Cause.** `TimeUnits` knew only `logicalType`, and `Conversions` checked only for infinity.

**Fix,** from `Semantics.V5` on. `connect.name` gives a unit too, and an `Instant` reads such a timestamp. A number that its target would round is a
reject, also a `long` or `uint64` in a `double`. To demand equal bits would reject the double 0.1 in a `float`, so a float with the same decimal passes.

**Tests.** `MisfitsTest`, with `batchesOfV4AreDecodedAsTheyWere`.

**Numbers in text** were still rounded, as the independent test of this fix showed. To reject all that a `float` cannot hold would refuse most files of features or coordinates, since programs print doubles with 17 digits.
So a number with up to four decimals counts as exact, and is rejected unless the value that was read prints as it. A longer fraction is read as the nearest value (`Rounding`, `FormatTest`).
The first fix compared with `Float.toString`, whose digits differ between Java 17 and 19, so a replay could have differed. Jackson's do not.

**A unit that came after the submit** was that of the first stored schema. When the topic of schemas was deleted, it filled again in another order, and a job committed microseconds as milliseconds.
A schema that brings such a unit is now stored behind its subject's earlier versions, so the registry's order decides each time (`SchemaLogTest`). To keep the unit in a worker's memory would not outlast a restart.
The cost: a version that nobody wrote with now counts too. A subject that is not named after its topic has no known history, and so keeps the order of its records: `norIfTheSubjectHasAnotherName` is expected to fail.

**A lenient number read as zero,** as the independent test of these fixes showed: `@Lenient float` gave 0.0 for the Avro or Protobuf double 250000.01, and so did a lenient array in JSON.
`Conversions` asked the semantics and not the component, and only a plain number was eased. Now each `Scalar` alone says whether it may round, and `@Lenient` reaches every depth (`MisfitsTest.aLenientNumberIsReadAsTheNearestAtAnyDepth`).

**Open: a job's next jar takes another job's unit.** The same test found it. c9991584 pinned no unit for Debezium's times, so strict rules take that of the topic's oldest stored schema, which this job may never have met.
The upgrade is refused, and a job from an export rejects the records. An `Instant` reads them. A fix must add a unit to the source's pin when the jar changes, and none was tried.
The check stays, since without it times are 1,000 times off in silence. `MisfitsTest.theNextJarKeepsTheUnitThatItsJobHasRead` is expected to fail.
