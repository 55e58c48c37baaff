# N840: a restart hid the deletion of the idempotency keys

**How it showed.** After `takt-requests-*` was deleted, every request with a key got 429 and no useful reason, until the coordinators restarted. A restarted process made the topic anew in silence, and then stored a repeat a second time.

**Cause.** A process made the topic at its first request, and never looked again. Nothing told a deleted topic from one that was never needed.

| option | |
| --- | --- |
| Make it anew and go on | Repeats are scored twice in silence. |
| Write the keys back from memory | Each process has read the log only up to some point, and a claim may be answered just before the deletion. So all gateways must hand in theirs, and nobody knows who they are. One that has ended takes its last keys along. |
| Read the keys from the input | Its records have none, and it may be trimmed sooner. |
| Refuse for 12 hours, until all keys would be forgotten | Right, but no operator would wait. |
| **Refuse by name until an operator accepts the loss** | Every durable copy is gone, and only a person knows whether clients still send again. |

Only the last was built.

**Fix.** Beside the topic there is an empty one, `takt-keys-TOPIC_ID-ID`, whose name has the first one's id. While it names a topic that is gone, every process refuses requests with keys, old or new, and says why.
Deleting it accepts the loss, and all go on without a restart. Writes and reads are tied to the topic's id, so one that somebody makes anew is no way round.

A consumer group would do as that trace, but it expires, needs its coordinator in reach, and would count in trimming.

**Limits.** If both topics are deleted, that looks like the operator's consent. If Takt may not create the second, it warns, and only running processes notice a loss.

**Cost.** One empty partition for each input that gets keys, which the first such request waits for.

**Test.** `AppenderTest.onceTheKeysAreDeletedNoAppenderTakesOneUntilTheLossIsAccepted`.
