# The repeat of a change was refused, and the change applied (T49)

**Found by** the independent check of clients' records, at 90a5ac5d.

**How it showed.** On a job with an archive, a `set` over HTTP timed out while a broker was down. Its repeat, with the same token, got "the job goes on unchanged". The value was in force for the next nine minutes.

**Cause.** A repeat looked for its token only as it arrived. If the first try was still under way, both ran side by side, and each could be refused by itself.

**Fix.** Only one try of a token is under way at a leader. A repeat waits for it, and shares its refusal or reads its result from the record. That covers every kind of change.
To look for the token again at the refusal would have missed a first try that is stored just afterwards.

**Test.** `ArchivedChangesTest.aRepeatIsNotRefusedWhileItsFirstTryTakesEffect`.
