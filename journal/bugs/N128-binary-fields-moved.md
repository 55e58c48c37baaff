**Fix.** Binary topics get the same check, and each revision stores its `BinaryLayout`, which later code must keep.

Earlier releases stored no layout, and no fields for code that they upgraded. An upgrade of such a job first loads its stored code to learn them (`EarlierFields`). The
fields at submit then show any last cells that it has dropped. If that code does not load, the upgrade is refused, and `--drop takt.layout` is the way on: broken code
is a common reason to upgrade.

An export of such a job has its jar but no values of options, so its code cannot be loaded as it ran. Other code is refused, with two ways on: submit the exported code and
upgrade it, or `--drop takt.layout`. Sending the exported jar along and loading it with the new options would only guess.

**What cannot be checked.** If an option's value chooses the record class, the exported code with another value reads other fields, and that export holds nothing that shows it.
At first such an export passed. It is now [refused until the operator vouches for the values](K11-unchecked-exports.md).

**Cost.** A renamed field needs `@Named`, as in CSV, and a constant cannot be renamed. A revision's record grows by its layout. The first upgrade of an earlier release's job
on such a topic, which is usually the automatic one, fetches and loads one more jar. Other code from its export takes two steps or a flag.

**Tests.** `IngestUpgradesTest.soDoThoseOfABinaryTopic`, `theFieldsOfAnEarlierReleasesJobAreLearnedFromItsCode` and `anExportWithoutFieldsGoesOnWithItsOwnCode`, and
`InputFieldsTest.aBinaryRecordKeepsItsTypesItsPartsAndItsConstants`.
