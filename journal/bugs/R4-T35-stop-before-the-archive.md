# `stop` returns before the archive has the last checkpoint

**Found by** the independent test of the fixes to heirs. **State:** fixed.

**How it showed.** `stop` and a prompt `delete` left an archive of a running job. With `cuts=none`, no job could then go on in the sink. Seen in 4 of 4 runs, and on c9991584.

**Cause.** A stop is confirmed with the job's state, and the archiver writes afterwards. A deletion ends it.

**Fix.** The deletion of a stopped or finished job waits for the archive, and is refused after 15 s unless it has `--free-input`. A `stop` that waited would hang while the store is away, and the archive catches up by itself as long as the job exists.

**Test.** `DeletedForebearTest`.
