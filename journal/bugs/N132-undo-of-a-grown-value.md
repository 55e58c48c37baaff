# N132: a value that an upgrade had grown past 16 MB broke the undo log

**How it showed.** A tester of the core found it by reading. In a test, undoing the first write to such a value threw a `NullPointerException`.

**Cause.** A write is limited to 8 MB, but adding fields to a list's records can grow a stored value to any size. The undo log has 21 bits for a copy's
length in words. The rest spilled into the stamp, and the value's own words were then read as further copies.

**Fix.** The largest length stands for a copy that fills its page, as every large copy does.

**Cost.** None.

**Test.** `UpgradeTest.aValueThatHasGrownFarPastTheLimitComesBackWhenItsWriteIsUndone`.
