# An heir's sink takes another format before its first row (T56)

**Found by** the independent test of the operator's tools, at 90a5ac5d. **State:** open.

**How it showed.** A cluster was lost in a job's first seconds, after commits and before its sink was opened. A restore with `format=csv` was accepted, and wrote CSV where the job would have written JSON. No row was lost or repeated.

**Cause, from reading.** `ArchivedSinks.unopened` compares only labels, which have no options. The archive has a sink's facts only once it is opened.

**A fix to consider.** Archive the facts before the opening too. None was tried.

**Test.** None.
