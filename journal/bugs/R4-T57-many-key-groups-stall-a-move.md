# With 65,536 key groups, a move during a checkpoint stalled the job (T57)

**Found by** the independent test of the core, at 90a5ac5d.

**How it showed.** A tiny job stood for over three minutes, in one of three runs. A thread dump showed `LaneCheckpoint.has`.

**Cause.** What a lane has yet to save was one queue. Each group that left or came searched all of it.

**Fix.** The queue is by group, in the same order.

**Test.** `ManyKeyGroupsTest`. The script is a race, so its passing shows little.
