# Expired state piled up on disk

**Found by** the independent test of state, at c9991584.

**How it showed.** With 100 MB of live state, the files grew by 2.5 MB a second without end. With small values their index filled the heap in 80 s.

**Cause.** A lane recalled one stale run before each stage, however many a batch had written.

**Fix.** It recalls three times the bytes that evictions have written since its last look. A run is stale once half of it is, so less than twice would not keep up.
Recalling all stale runs at once is simpler, but they turn stale together when a checkpoint counts, and one batch would then read ten seconds of input.
A round through all key groups that finds none is not repeated until the next checkpoint counts.

A first try left out what was evicted during the look itself. But that is when the last batch goes to disk, so the allowance fell to one run again.

**Test.** `ColdStateTest.expiredEntriesLeaveTheDiskAsFastAsNewOnesCome`.
