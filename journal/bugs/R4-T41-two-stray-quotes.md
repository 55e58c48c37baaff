# Two stray quotes make one reject of all rows between them

**Found by** the independent test of the decoders' fixes. **State:** fixed by stopping.

**How it showed.** A row had an unclosed quote, and one 1.6 MB later ended in an inch mark. The 99,994 rows between became one reject, and the job finished. c9991584 read them.

**Cause.** That is a valid CSV record with one long cell, and since [A12](R4-A12-csv-was-guessed-at.md) the lines of such a cell are no records. No reader can tell the two apart.
A pasted table of the file's width, in a last column and without a last line end, has the very same bytes.

| option | |
| --- | --- |
| Read the lines as rows | A sound file would get made-up rows, which was A12. |
| A reject for each line | A batch could end inside the record, and a position is only a byte. |
| Refuse the file at submit | The submit would parse every file to its end. |
| **Fail the job at that record** | It names the file and the byte, before any row is missing. |

**Fix.** The job fails if the record's last line, and most others, are as wide as the header. Any other overlong record is one reject, as before.

**Cost.** A sound file with such a cell of over 1 MiB now fails its job. Under 1 MiB, the two quotes make one valid record, as in every CSV reader.

**Test.** `FilesTest.rowsBetweenTwoStrayQuotesDoNotVanishBehindOneReject`.

**Other forms of file** still lost 99,799 rows, as the independent test of these fixes showed: a quoted comma in a column's name, rows that end in two delimiters, or a header that alone ends in one. The check counted the raw delimiters of the first line.
The header is now found and split as the decoder does it. A line looks like a row if it has all named columns and at most one more value, whatever empty cells follow. That also holds for a file of one column, where any text without delimiters looks like rows.
Test: `FilesTest.strayQuotesAreNoticedInEveryFormOfHeaderAndRow`.

**A closing line of another width** still lost 150,000 rows, as in `9,nuts, bolts, 12",1`, which the independent test of connectors showed at 302f286a. The last line had a veto over all others.
It now has one only if the quote begins it, as after pasted text. Without any veto, a sound file of `theLinesOfALongCellAreNoRecords` failed. Test: `FilesTest.andHoweverWideTheLineOfTheSecondIs`.
