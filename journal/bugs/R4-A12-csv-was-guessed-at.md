# A12: CSV values were shifted, split or marked

**Found by** the independent test of decoders. **State:** fixed as far as is possible, from `Semantics.V5` on.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `2,1,250,10,` under four columns gave the amount 1. | Any number of empty spare cells passed. | `CsvWidth`, for files and HTTP alike. |
| A cell of over 1 MiB gave 48,000 rows. | A quote that was not closed within sight counted as stray. | `LongCsvRecord` looks on in a second stream, and the record is one reject. |
| A byte order mark split a key on Kafka. | Only the scanner of files knew the mark. | `CsvDecoder` drops it. |

To reject every spare cell would refuse files whose rows all end in a delimiter. To go by the first row would misread a file whose first row has the stray one.
To go by the narrowest let one short row reject 4,999 others. To go by nine in ten of the first 100 misread a file in which 91 had a stray comma, and still let one short row of nine reject the rest.

So each row is now asked first whether it has a second reading: whether its values also fit the columns' types with a delimiter inside one of them. Most have none, and are read, also alone on Kafka or over HTTP.
A row with two readings is read only if all sound first rows are as wide. One narrower row among nine or more is excused, except for rows that look split.

No reader can do without that last guess. Eight rows `1,tea,paid,` and a torn `2,jam,` have the form of eight rows `1,Smith,Jones,` and a sound `2,Bob,`. A file in which every row has a stray delimiter likewise has the form of a sound one, so `aStrayDelimiterInEveryRowIsNoticed` is expected to fail.

A row without any value, such as `,` or `"",`, is a blank line, over HTTP too: spreadsheets write those below their data. The manual now says so.

FastCSV splits all cells. Finding a record's end stays Takt's own code, since it must give byte positions and go on after a stray quote.

**Cost.** A file is opened once more for each decoder, and an overlong record is read twice.

**Tests.** `FilesTest` and `FormatTest`.

**Beside a lenient column,** `201,1,250,1,N/A,` still gave the amount 1, as the independent test of these fixes showed. `CsvWidth` ruled `N/A` out of a `@Lenient` number's column, and so saw no second reading. Now any text fits there.
HTTP ingest has no classes, and a new flag would change a stored format. So it takes every optional field for lenient, and answers 400 to a few more rows with a spare cell.
Tests: `aBadValueOfALenientColumnHidesNoStrayDelimiter` in `FilesTest` and `BodiesTest`.
