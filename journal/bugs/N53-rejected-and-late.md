# N53: rejected records counted as late

**How it showed.** A job rejected old records in a branch that was defined after its window. It failed with "nearly all records are late", although its late output was empty.

**Cause.** A late record was counted for `LateBudget` at once. A throw took back its row but not the count, and each retry counted it again.

**Fix.** The count is taken from the tape of late records, which a throw takes back.

**Cost.** None.

**Test.** `BrokenWindowsTest.aRecordThatIsRejectedDoesNotCountAsLate`.
