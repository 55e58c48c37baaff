# N751: a tombstone leaves a row whose topic key is unknown

**Found by** the reading of [N750's fix](N750-tombstone-deleted-another-row.md). **State:** open.

**No fix is possible where the key is unknown.** Take a table by owner, with one row under 8, and the tombstone 8. If merchant 8 sent that row, it must go. If merchant 7 did, it must stay.
An earlier release stored the same bytes in both cases, a record without a key has the same bytes in both, and the topic may be trimmed. So any rule is wrong in one, and Takt rejects the tombstone and says why.

**Where the record had another key,** an exact deletion needs a note for each of the topic's keys. That has no bound: a table of ten currencies on a topic keyed by payment would grow for ever, in jobs that run well today.

**Tests.** In `MessagesTest`, `aTombstoneDeletesARowThatCameWithoutAKey` is expected to fail. `aRowThatARecordWithoutAKeyHasReplacedIsNotDeleted` is the other case.
