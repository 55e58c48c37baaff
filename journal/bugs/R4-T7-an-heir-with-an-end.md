# T7: an heir with `end=` spoiled the archive

**Found by** the independent test of operators' tools.

**How it showed.** An heir whose source had an added `end` wrote no row. After its deletion, the right heir was refused, and so was a copy: "its end is unknown".

**Cause.** A job from an export may add an `end`, and the check let an heir do so too. The heir wrote that into the description, which then demanded it of every later job.

**Fix.** `ArchiveChoice` refuses an heir whose source's identity has any part that the archived one lacks. A copy may still add an `end`.
The same mistake was open for an option that changes the code's shape, if the fingerprint lacks it. So an heir on probation now keeps the forebear's whole note of the code.

The independent test of this fix found that it missed an heir with a new `--archive`: the right one then got "State 'group' was removed".
The note was taken from the heir's prefix, which has no description at first. `Drafter` now reads it from the old prefix, at the cost of one more read.
The case now passes on a real cluster, but has no test in the suite.

**Cost.** An heir cannot be given an end; stop it instead.

**Tests.** `SameJobTest.anHeirThatAddsAnEndIsRefused`, and `aValueThatIsNotInTheArchiveIsHeldAgainstTheListingFromTheCheckpointOn` for the shape.
