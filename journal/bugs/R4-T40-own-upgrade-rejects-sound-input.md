# A job's own upgrade made it reject all its input

**Found by** the independent test of the decoders' fixes. **State:** open; fixed in part.

**How it showed.** Four sound jobs of c9991584 upgraded themselves to V5, rejected 500 of 500 unchanged records, and still ran. They read a double as a `float`, `default` as `_default`, CSV rows with a last delimiter, and Debezium's microseconds.

**Cause.** V5 is stricter on purpose, and code that has run gets no trial. The last case is a mistake: a unit that V4 did not pin comes from the topic's oldest stored schema, which the job may never have met.

**Fix.** A jar never goes from earlier rules to strict ones. The job's own upgrade gives it `V5_TOLERANT`, which has all of V5 but the five refusals in `Semantics.isStrict`.
The same jar keeps that with other options, in a rollback, and in a job from an export. Another jar gets `V5`, and a trial.

| option | |
| --- | --- |
| Decode recent input by both rules, and stay on V4 if over 1% would be rejected | Built first (eb4e7988), and removed. It ended after a quiet spell of 4,096 batches, missed rare records, ran users' decoders on the leader, and kept such jobs from all other fixes. |
| Let V5 reject only what V4 read wrongly | No record says what its job meant. The double that A13 must reject in an amount is one that this job wants rounded in a score. It was done where it can be: `1,shop,` is now read under all rules. |
| A job stays tolerant for life | It could get the strict rules only through an export. |
| **The jar stays tolerant** | It needs no input and no clock, and the step to strict rules comes with a change that a person makes. |

**Cost.** Until its next jar, a job of c9991584 keeps the rounding and the unnoticed unit of A13, and the stray delimiter of A12. `Semantics` has two more constants, and an export one more flag.
A rollback to a jar that has left the job's record counts as a new jar. HTTP ingest judges spare cells strictly for every job, and answers 400.

**Tests.** `SemanticsUpgradeTest.aJarOfEarlierRulesNeverGetsStrictOnes`, and `aJarOfAnEarlierReleaseGoesOnReadingWhatItRead` in `FormatTest` and `MisfitsTest`.

**Extensions whose names clash** still made a job reject 100 of 100 records, as the independent test of these fixes showed: `userId` beside the field `user_id`, or two extensions `fee`. Only a field's exact name hid an extension, so a component seemed to have two columns.
Now a message's own field wins in any spelling, and among extensions those count that a record sets. Strict rules reject a record that sets two to different values. Tolerant rules read such a value, and any that does not fit, as missing, as c9991584 did.
To give tolerant rules no extensions at all would have left A18 to every old jar. Tests: `MisfitsTest.extensionsWhoseNamesClashRejectNoRecordWithOneReading` and `onlyStrictRulesRejectARecordForItsExtensions`.

Where input has both `class` and `_class`, a component `_class` still moves to the latter. That is the fix of [A11](R4-A11-leading-underscore.md).
