# N330: a gatherer's memory grew with logs times columns

**How it showed.** By reading, and then in a unit test. No release had it. One row of 50 columns in each of 20,000 sections left all of them unpacked.
By count that is about 600 MB, in a worker that means to spend 8 MiB on a split. No cluster was run with such a sink.

**Cause.** `RowSplitter` packs its sections once a million values wait. It counted a column with one value as one value, though each began with room for 64, and a column of text with a map for 32.

**Fix.** A column begins with room for 8, and counts as 24 values more while it is open. So at most about 42,000 columns are open. A sink of 24 logs is not affected.
A sink with more columns in all gets smaller blocks in its sections. If those pass 8 MiB, the owners read the blocks themselves.

**Test.** `RowSplitterTest.aWideRowInEachOfManySectionsDoesNotWaitUnpacked`.

**Later.** [Publishing on columns](../decisions/publishing-on-columns.md) removed the splitter and that test. A section now has no open columns: it is packed at once from one `RowTable`. `GatheringTest.aWideRowForEachOfManyLogsTakesLittleMemory` has the case now.
