# A reader hung on output that was made again

**How it showed.** A read of 25 million rows that were made again stopped at 22,350,000, and said nothing.

**Cause.** The prefetcher charged the original block's size against its bound, and released the substitute's. The difference grew until nothing more fitted.

**Fix.** The charge is corrected when the block arrives. That costs nothing.

**Test.** `RemadeBlocksTest`.
