# L3: HTTP ingest lost the rows after an open quote

**How it showed.** A CSV body of five rows, whose second opened a quote and never closed it, got 200. Rows three to five were gone, with no
reject. A body that was cut inside quotes was scored with the cut text.

**Cause.** Ingest had a CSV reader of its own, and FastCSV closes a quote at the end of its input. The files' reader guards against that.

**Fix.** Ingest splits a body with the files' `RecordScanner` and `CsvSplitter` (`CsvText`). Any row that they cannot split refuses the whole
body, with its line. Reading that code showed one more change to users' text: on a CSV topic, a last cell lost a trailing Unicode space.

**Cost.** None measured. The way of a batch is not touched.

**Tests.** `BodiesTest.aBodyWithABrokenQuoteIsRefusedWhole` and `textKeepsItsLastCharacterAndMayBeLong`.
