# A command with nothing to change was made later, or confirmed in vain

**How it showed.** A `resume` of a running job was answered, the job was cancelled, and a repeat with the same token resumed it. A leader that was cut off from the metastore
confirmed a `resume`, although a later leader could have stopped that job.

**Cause.** A request that left the record as it was got its answer from the leader's memory. Nothing was written, so neither was its token, and nothing checked the epoch.

**Fix.** Every granted request is followed by a write. If only the tokens differ, that fences no attempt.

**Cost.** One write of the record for such a request, and a place among the 256 tokens.

**Tests.** `CommandsTest.aRepeatChangesNothingThoughTheFirstHadNothingToChange` and `aLeaderThatCannotWriteConfirmsNothing`.
