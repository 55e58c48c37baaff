# G4: a follower left new columns out, and a model could not be infinite

**How it showed.** An upgrade added a column, and `read --follow` printed none of its values and exited 0. `set --from-job` refused a model with an infinite double.

**Cause.** A reader's columns are fixed at its start, and only publishers looked for others. Rows hold such numbers as text, which a parameter refused.

**Fix.** `RowExport` ends after the last row that it can print whole, and names the batch to read on from. A CSV stream cannot get a second header. A
floating-point parameter takes `"Infinity"`, `"-Infinity"` and `"NaN"`.

**Cost.** A script that follows a job must start its reader again after such an upgrade.

**Tests.** `ModelTest.aFollowerEndsWhereAnUpgradeAddsColumns` and `aModelMayHoldNumbersThatAreNotFinite`.
