# K11: exports of earlier releases lack what the source's checks need

**How it showed.** `submit --from` took such an export with another decoder or `cap_bytes` ([N170](N170-export-with-another-decoder.md)), or with an option's value that made the same code read other
fields ([N128](N128-binary-fields-moved.md)). The job then gave other output without a word.

**Cause.** The export has nothing to compare with. 721f7938 let it pass, on the view that a refusal only makes the operator say again what they have said. But an operator who is not asked does not know that nothing was checked.

**Fix.** What cannot be checked is refused by name, and one word in the address lets it go on: `accept=unchecked_export`. It waives no check that can be made.

| the export | what is refused | the way on |
| --- | --- | --- |
| of 0dc1a56 or ef2796fd | any Kafka source that the exported job had | `accept=unchecked_export` |
| of 721f7938 | a decoder that asks for an option whose name is like a login's, given or not | the same, or mark it secret |
| of this release | such an option, if the job had it [unmarked](N310-password-digest-in-an-export.md) | the same |
| of a job that has not run since ef2796fd, on a topic in CSV or binary | the exported code with options | `--drop takt.layout`, as for other code |

| option | why not |
| --- | --- |
| A flag of `submit` | It would have to reach every connector through the API, and would not say which of several sources was meant. |
| `accept=other_reading` | It also waives the checks that an export of 721f7938 allows. |
| Refuse only an address that names a decoder | The exported job may have had one that the new address forgets. |

**Cost.** Every Kafka job from an export of the two oldest releases needs the word once. Exports of other sources open as before.

**Tests.** `TopicReadingTest.anExportWithoutFactsIsRefusedUntilThatIsAccepted`, `factsOfVersion1CheckWhatTheyCanAndNameTheRest` and `anExportWithholdsAPasswordThatNobodyHasMarked`, and
`IngestUpgradesTest.optionsThatMayHaveChosenTheFieldsMustBeVouchedFor`. The first and the last replace tests that demanded a refusal of only the wrong values, which nothing can know.
