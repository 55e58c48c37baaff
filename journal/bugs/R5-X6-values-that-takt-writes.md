# X6: Takt rejected values that it wrote. W13: files without checksums

**How X6 showed.** A job read another's rows, as JSON from its sink and as CSV from `takt read`. 30 of 1,000 had a NaN, which is how tree models mark a missing feature, and all 30 were rejected.

**Cause.** Writers and readers had been specified apart. The writer gives `"NaN"`, since JSON has no number for it, and the reader took only finite numbers.

**Fix.** Under V6 the readers take exactly the three words that Takt writes. To refuse to write them instead would have broken jobs that only publish.
A seeded round trip then found more of the kind: null elements of lists and maps, decimals whose plain form is long, and text with a no-break space or a byte order mark at its edge, which CSV now quotes.

**A row of only nulls** is `,,`, which spreadsheets also write for a blank line. To read it always would add records to their files, and to refuse it in `takt read` would break programs that print such rows.
So the job's record decides: if it needs a value, the row is no record. Otherwise the job fails there until `empty_rows` says which is meant. The pin keeps the answer, so that an upgrade cannot renumber the rows (`TwoReadingsTest`).

**Left.** A decimal such as `1E+5000` is rejected by name.

**Test.** `RoundTripTest`.

**W13.** Earlier releases checksummed only a job's first GiB of files, and `FileGuard` trusted the others by their change time. That says nothing of workers whose copies differed from the start.
Such a file now fails its job until one `reconnect` takes checksums (`ChangedFilesTest`).
