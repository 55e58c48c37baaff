# N900: a job failed for memory though its state could go to disk

**How it showed.** The outside check ran everything together on full cores, with `-Xmx400m` and one lane a worker. After an upgrade, a job borrowed its state and caught up
1,200 batches in 10 s, with a checkpoint unfinished. A second after a parameter began a new attempt, it failed: the heap "was full at 280 MB", and its state took 211 MB.
`HeapGuard` takes that heap as full at 278 MB, and raises its alarm at 336.

**Likely cause.** `HeapGuard.isHopeless` holds if too little can be evicted, or after 11 full collections in a row that leave the heap full. The second rule counts collections, which any
thread's garbage brings on. But only a lane evicts, and only its own state, when it next comes to `Residency.makeRoom`. So the count can run out before the lane has had a turn.
The log does not say which rule held, and we did not find out whether the checkpoint or the change of attempt kept the lane from evicting.

**Experiment.** The guard ran alone in a heap of 400 MB, 50 of them young. The room reported 211 MB as evictable, nothing evicted, and a thread made up to 200 MB of garbage a second. Each size is one run of at most 15 s.

| held beyond 278 MB | result |
| --- | --- |
| -10, 3, 8 and 12 MB | No job was shed. |
| 16 and 20 MB | A job was shed after 3.7 and 3.0 s, with 211 MB evictable. |

So the rule does fail a job whose state could give way. The experiment did not show it at the check's 280 MB.

**Fix.** A collection counts only if a lane has been told to evict since the last one, and the count starts again whenever the state has shrunk (`Reprieves`). Idle lanes are asked once a second already.
Dropping the count would not do, since `StateRoom.evictableBytes` includes tables that cannot go. A lane that is stuck never looks, so 30 s without any shrinking end the wait too.

The failure of the outside check was never repeated, so this mends its likely cause only.

**Test.** `ReprievesTest`.
