# D3: large parameters made archive and export useless

**Found by** the independent test of archives.

**How it showed.** A job with five parameters of 62 kB could be exported and archived. Every `submit --from` was refused: "take 313059 bytes; the limit is 300000".

**Cause.** A record may grow to 600,000 bytes. The submit allowed half, to leave room for parameters, and counted the imported parameters and the log's first entry against that half.
It also put record, log and all inherited sinks' progress in one write of the metastore, where the running job has a write for each. So several sinks with many partitions were refused only at the restore.

**Fix.** An imported record may have what any record may, and 150,000 bytes for what it notes about its forebears. The log does not count. Entries that do not fit in the record's write go ahead of it, one by one.
Filling in a parameter's file is never refused for its size. `Importer` now withdraws the job after any failure but an outage; a `NumberFormatException` had left one `importing`.

Writing the record first and the entries after it was rejected. A leader that died between the two would leave an heir without a sink's progress, and the repeated submit would be confirmed.

**Cost.** If the leader dies between those writes, which happens only above 900,000 bytes, the entries that went ahead stay in the metastore unused.

**Tests.** `RestoreTest.aRestoreTakesAsManyParametersAsAJobMayHold` and `anImportThatFailsInAnyWayLeavesNoJob`.
