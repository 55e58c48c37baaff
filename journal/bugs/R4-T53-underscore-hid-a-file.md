# T53: a file whose name began with an underscore was left out

**Found by** the independent test of the record of requests. **State:** fixed.

**How it showed.** `include=*.csv` passed over `_9fA.csv`, and the job finished with 20 of 30 records.

**Cause.** `Listing` took every such name for a leftover, as Hadoop does.

**Fix.** Only the known markers are leftovers. Any other such file that Takt could read refuses the submit, until `include` names the underscore or leaves the file out.
To read them all would add rows for users who hide an old file that way.

**Cost.** Those users must now give a pattern.

**Test.** `FilesTest.aFileThatAnUnderscoreMayHideIsRefusedUntilThePatternDecides`.

**Names that begin like a marker,** such as `_temp_readings.csv` and `_logs-2027.csv`, were still left out, as the independent test of these fixes showed. The pattern took any suffix.
Now it takes only those that tools write: `_started_N`, `_committed_N`, `_manifest.json`, `_metadata.json` and `_tmp.*` (`FilesTest.aNameThatOnlyBeginsLikeAMarkerIsNotPassedOver`).

**A file of an unknown kind,** such as `_b.csv.bz2`, was still left out in silence, as the independent test of connectors showed at 302f286a. Now `include` must decide for any such file that is neither empty nor a known marker.
Test: `FilesTest.anUnderscoreHidesNoFileOfAnUnknownKind`.
