# Three fixes had each left a wrong answer

[An independent test](../measurements/R5-independent-tests-2.md) found them on real processes.

## Cuts that were deleted but for a quiet end

**How it showed.** A job made four batches of four records. All but the last two entries of its topic of cuts were deleted. A backfill was taken, and put the four records in one later batch.

**Cause.** A quiet partition's seal has the offset 0, which stands for that of the seal before it. The true offset is named again once a minute. `LostCuts` looked at one fetch, and took "no offset but 0" for "nothing is lost".
The same would follow from retention, if a minute of entries is more than a fetch, and the input outlasts its cuts.

| option | |
| --- | --- |
| Refuse at any such log | It hits a partition that has been empty for longer than cuts are kept. |
| Let every seal name its offset | It does not mend stored logs, and they grow. |
| **Read on until the offset is known** | Chosen. It is known from a seal that names one, or is truly 0 if the seals cross the start of a minute. If the log ends before that, it counts as emptied, and [the notes decide](R5-T59-cuts-are-input.md). |

**Test.** `UnknownCutsTest.alsoIfOnlySealsOfAQuietTimeAreLeft`.

## An id with two stored schemas

**How it showed.** A registry gave an id out again, and a job with `start=latest` stored its new schema. A backfill was rightly refused. Once the registry was empty, it was taken, and swapped two values of the newer record.

**Cause.** The submit compared the stored schemas only with the registry's present ones. A registry that is restored with its first ids passes that too.

**Fix.** A job that reads old records is refused if two series of stored answers disagree on an id. The ways on are the same: `start=latest`, or deleting the topic of schemas.

**Test.** `SchemaLogTest.aNewJobSwapsNoValuesAfterTheRegistryHasGivenAnIdOutAgain`.

## `12.000` beside other signs of a decimal comma

**How it showed.** It was read as twelve beside `1.200.000`, beside `3,50 €`, and beside `0,19` in a column that the job does not read. The guarantees said that no such file shows a slip.

**Cause.** `DecimalMarks` knew only a bare number with a comma, in a column that the job reads as a number.

**Fix.** All three now count. In an unread column the cell must be unquoted, and not of the form `1,250`, so that lists in a file of commas and English thousands refuse nothing.

**Cost.** A file of tabs or semicolons with an unread list such as `1,2` is refused if all its fractions look like `12.125`.

**Tests.** `TwoReadingsTest`.
