# N116: a repeated header with a byte order mark was scored

**How it showed.** A tester of the connectors found it, with no fault. Two spreadsheets' exports were joined with `cat`. For a job whose fields are all text, the second
header became a row, from a file and over HTTP.

**Cause.** A row was compared with the header, whose mark had been taken off.

**Fix.** A row that is the header after a mark is rejected in a file, from `Semantics.V3` on, and refuses the request over HTTP.

**Cost.** One comparison of lengths for each CSV record.

**Test.** `FilesTest.aRepeatedHeaderIsRejectedAfterAByteOrderMarkToo` and `BodiesTest.twoJoinedFilesWithByteOrderMarksAreRefused`.
