# Two stray quotes make one reject of all rows between them

**Found by** the independent test of the decoders' fixes. **State:** open.

**How it showed.** A row had an unclosed quote, and one 1.6 MB later ended in an inch mark. The 99,994 rows between became one reject, and the job finished. c9991584 read them.

**Cause.** That is a valid CSV record with one long cell, and since [A12](R4-A12-csv-was-guessed-at.md) the lines of such a cell are no records. No reader can tell the two apart. The fix stays, since a reject is better than made-up rows. The reject could count for all its lines, so that the job would fail.
