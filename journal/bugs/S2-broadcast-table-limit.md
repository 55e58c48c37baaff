# S2: a broadcast table failed its job at 16 MiB

**How it showed.** A table of a million merchants failed the job before it had 200,000.

**Cause.** The limit was deliberate. Each lane's copy was a `HashMap` of decoded rows, about ten objects for each.

**Fix.** There is no limit but the heap. `EncodedRows` keeps each row as one array of words, and decodes it when it is read. The first 16 MiB that a lane reads stay decoded, so a table that fitted before is still decoded once.
To decode at every read would have slowed small tables of large rows, such as rules. `takt_worker_table_bytes` shows the copies' size.

**Not changed.** Every lane has its own copy, and gets it whole in an attempt's first batch. One copy for a worker would need versions, since its lanes stand at different batches. So a large table lengthens every recovery, by how much was not measured.
Copies do not go to disk. How they count came later, with [N521](N521-a-table-failed-another-job.md).

**Tests.** `SeveralSourcesTest.aTableMayHaveMoreRowsThanStayDecoded` has the table that the test before it saw fail. `EncodedRowsTest` runs beside a map. On a cluster, a million merchants gave 1,000 right answers of 1,000.
