# N123: an upgrade deleted the output of a job that 0dc1a56 left stopped

**How it showed.** A tester of the operator's tools found it, with no fault. Such a job keeps its output until it runs again. Within 20 s of `takt upgrade`, all was gone,
though the job stayed stopped.

**Cause.** Such a job was known by its code, which an upgrade of a stopped job replaces at once.

**Fix.** It is known by the code that it last ran. Code of `Semantics.V3` has run only if the record names the attempt in which the job ended.

**Cost.** If so many upgrades follow that no older code is listed, a job that ef2796fd left stopped keeps its output too.

**Test.** `StoredFormatsTest.aJobOfTheFirstReleaseCountsAsThatUntilItHasRunAgain`.
