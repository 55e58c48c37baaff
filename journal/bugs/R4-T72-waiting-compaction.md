# A waiting compaction blocks writes (T72)

**Found by** the independent test of T60's fix, which brought it in. The wait is [fixed](R5-N187-copies-in-doubt-are-not-served.md#a-compaction-waited-with-its-draft).

**How it showed,** in one run. One compacted segment did not fit twice, and a tiny compacted topic had just been cleaned. With 85 of 300 MB free before, writes failed for 43 s.

**Cause, from reading.** `CleanerRoom.await` keeps its half-written segment while it waits for any deletion, however small. It should give up if those cannot free enough.
The fix of T60 stays, since without it a full disk restarted Kafka again and again.
