# X9, R4-T41: CSV with two readings

**How it showed.** Under the header `id,cents,note`, 200 rows like `7,1,250,` were all read as 1 cent. And two stray quotes made 110 records of 1,000 rows. Neither gave a reject.

**Cause.** Both files are valid CSV with another meaning. `CsvWidth` took a spare cell in all first rows for a writer's habit, and `LongCsvRecord` doubted only records over 1 MiB.
Each earlier fix had sharpened a guess.

| option | |
| --- | --- |
| Sharper guesses, such as three digits after the delimiter | `7,1,250,` is also the sound row (7, 1, "250") with a closing delimiter. No rule tells them apart. |
| Reject each doubtful row | A sound file with closing delimiters would lose some rows to `rejects`, and its job would finish. |
| Tie the new rule to `Semantics.V6` | A running job upgrades itself, and would begin to reject in the middle of a file. |
| **The address says which is meant, and the pin keeps that** | Chosen. Version 3 of the pin has `spare_cells` and `rows_in_cells`. A job with an earlier pin reads on as it began. |

The submit compares the first 100 rows under the declared width and under the former guess, and refuses the file if they differ. So a file whose types allow only one reading needs no option.
A later doubtful row is a reject. Over HTTP there is no address, so the header must end with the delimiter too.

A record of several lines is doubtful if most of its lines are as wide as the header. The last line now counts, which covers two stray quotes in adjacent rows, and a closing quote at a line's start
no longer excuses the rows before it. Delimiters inside quotes that close on their own line do not count.

**The cost.** Each record is searched once more for a line end, which was not timed. In a file of one or two columns, ordinary text with commas often looks like rows, and needs `rows_in_cells=true`.
The random cells of `recordsAreTheSameWhereverCutsAndBuffersEnd` did so at once.

**Rows that are cut short** are too narrow for that count. But they still begin as rows do, so a record is also doubtful if most of its later lines begin with a cell of the first line's form:
it has a digit, the same punctuation, and letters only if that has, and a space after the delimiter only if that has (`LineStarts`). The first version lacked the last rule, and refused `12, High St`. To doubt every cell of several lines would be complete, but refuses each file with a postal address.
If the rows begin with plain words, the bytes are those of a sound file, and are read so.

**Decimal commas.** `1.250,5` was rejected, while `12.000` beside it was read as 12.0. A submit or request is now refused if its numbers have both forms, and none that shows a decimal point (`DecimalMarks`).
To refuse at any comma would turn one slip among whole amounts from a reject into a refusal. The search stops at the first sure point, which most files have in their first row, and skips jobs without fractions.

**Tests.** `FilesTest`, `TwoReadingsTest`, `BodiesTest`. Seven tests whose files relied on the guess now declare the option, and expect the same rows.
