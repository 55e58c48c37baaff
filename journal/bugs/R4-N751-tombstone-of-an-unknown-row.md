# N751: a tombstone leaves a row whose topic key is unknown

**Found by** the reading of [N750's fix](N750-tombstone-deleted-another-row.md). **State:** open.

**No fix is possible where the key is unknown.** Take a table by owner, with one row under 8, and the tombstone 8. If merchant 8 sent that row, it must go. If merchant 7 did, it must stay.
An earlier release stored the same bytes in both cases, a record without a key has the same bytes in both, and the topic may be trimmed. So any rule is wrong in one, and Takt rejects the tombstone and says why.

| rule for such a row | why it is wrong |
| --- | --- |
| Delete it. | It deletes merchant 7's row, without a word. That was N750. |
| Delete it while all keys that the table has seen agree. | A table whose records have had no keys has seen none, in both cases. |
| Read the topic again for its key. | A record without a key has none there either. For the others, a batch's output would depend on how far the topic is trimmed, so its replay could differ. |

Kafka's own compaction does not tie a tombstone to a record without a key either. A job that knows which row is meant can say so with [`messages`](../../docs/messages.md#tombstones).

**Where the record had another key,** an exact deletion needs a note for each of the topic's keys. That has no bound: a table of ten currencies on a topic keyed by payment would grow for ever, in jobs that run well today.

**Tests.** In `MessagesTest`, `aTombstoneDeletesARowThatCameWithoutAKey` is expected to fail. `aRowThatARecordWithoutAKeyHasReplacedIsNotDeleted` is the other case.
