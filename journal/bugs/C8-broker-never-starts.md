# C8: a broker never started again

| how it showed | the cause | the fix |
| --- | --- | --- |
| It exited at each start, after a torn write in a topic that was deleted or moved while it was down. | Only assigned logs were checked, but Kafka loads every folder, and was told that the shutdown was clean. | Kafka no longer sees any other folder: unassigned logs and its own strays go to `doubted/`, and what it had marked for deletion is deleted. |
| It filled its disk by catching up, and went on waiting for room after the topic was deleted. | It waited before it asked anybody, and only a running Kafka deleted. | Each attempt first drops half-built logs, deletes what the serving voters have a record of deleting or moving, and trims as the leader has. Segments are emptied before they are deleted, since a Kafka that has failed leaves them open. |
| One flipped bit in a topic with a name of 240 characters kept it down. | The folder in `doubted/` had too long a name, and the next attempt tripped over `ready/`. | The name is cut, and each attempt finishes the last one's replacement. |

A log is not deleted because the metadata lacks it: that is also how lost metadata looks. Kafka's snapshots forget a deletion after about an hour, so a broker
that was down for longer keeps such a log. If its disk is full as well, it waits for an operator to make room. So do two full brokers of three, since no topic can be deleted without them.

## What it cost

A start reads no more than before. With a disk that is short of room, it asks each partition's leader for its start.

## The test

`LeftoversTest`.
