# C3: an error from a user's sink ended its shard for good

**How it showed.** A writer threw `IOError` once. The shard's thread ended, and the job waited without a reason.

**Cause.** The threads that call a sink each caught a list of error types.

**Fix.** They catch any `Throwable`, report it as the reason for the wait, and try again.

**Cost.** None.

**Test.** `OwnSinkTest.shardsShowBatchesInOrderThoughOneIsSlowAndAWriterThrowsAnError`.
