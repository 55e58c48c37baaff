# An oversized job record ended every coordinator

**How it showed.** An aggregator threw with a message of 1 MB. Both coordinators ended with "a metastore write of 1001072 bytes", and again
after each restart, since the workers repeated the trouble. An upgrade with 1 MB of options did the same.

**Cause.** Only a submit and a `set` checked the record's size. Sorting out a parameter's old values also compared each with each, on the loop.

**Fix.** `Excerpt` keeps the first and last 1,950 characters of a trouble, a reason to wait, a refusal and a failure. An upgrade is refused if
the record would pass 600 kB, and a live one whose predecessors would not fit takes the way with a stop. `RecordEdits` refuses any edit beyond
800 kB, which leaves room to fail. `Parameter.neededFrom` makes one pass.

Earlier revisions were limited to 16 KiB together, so one upgrade with longer options ruled out a rollback and a remake. The last eight may now take 150 kB.

**Cost.** A long message loses its middle; the worker's log has it whole. Each edit encodes the record once more. That was not measured.

**Tests.** `ContainmentTest`, `ParameterTest`, and `CommandsTest.longOptionsLeaveTheRevisionBeforeToGoBackTo`.
