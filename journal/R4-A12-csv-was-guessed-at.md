# A12: CSV values were shifted, split or marked

**Found by** the independent test of decoders. **State:** fixed, from `Semantics.V5` on.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `2,1,250,10,` under four columns gave the amount 1. | Any number of empty spare cells passed. | `CsvWidth`, for files and HTTP alike. |
| A cell of over 1 MiB gave 48,000 rows. | A quote that was not closed within sight counted as stray. | `LongCsvRecord` looks on in a second stream, and the record is one reject. |
| A byte order mark split a key on Kafka. | Only the scanner of files knew the mark. | `CsvDecoder` drops it. |

To reject every spare cell would refuse files whose rows all end in a delimiter. To go by the first row would misread a file whose first row has the stray one.
To go by the narrowest let one short row reject 4,999 others, as the independent test of this fix showed. So the first 100 rows decide, without their narrowest tenth, and a lone row proves nothing. A text whose rows leave out the header's own spare cells keeps to no width, and is read as before.
On Kafka there are no other rows to go by. There a spare cell passes only if
the last value cannot be empty.

FastCSV splits all cells. Finding a record's end stays Takt's own code, since it must give byte positions and go on after a stray quote.

**Cost.** A file is opened once more for each decoder, and an overlong record is read twice.

**Tests.** `FilesTest` and `FormatTest`.
