# N750: a tombstone deleted another key's row

**How it showed.** A topic is keyed by the merchant's id, and a table by its owner. Merchant 7 has owner 8. The tombstone of merchant 8 deleted merchant 7's row, left merchant 8's, and gave no reject.

**Cause.** A tombstone has no value from which to compute the table's key, so its own key was taken for it. Nothing checked that the two agree in other records.

| option | |
| --- | --- |
| Reject a record whose two keys differ | Breaks jobs that never see a tombstone. |
| Note each row's topic key, and delete by that | Right for any key. But a tombstone cannot know its row's key group, so it must go to all: to each lane would not survive a replay on other lanes. A compacted topic's backlog has many. |
| Note each topic key that wrote another row | Exact rejects, but a table of ten currencies on a topic keyed by payment would grow for ever. |
| **Mark such rows, and flag their table** | Bounded by the table, and empty where the keys agree. |

Only the last was built.

**Fix.** Each record's key is compared with its row's. If they differ, the row is a *stray*: its owner marks it, and lets no tombstone delete it. The table also gets a flag, under one fixed key, whose owner
rejects each later tombstone. Without the flag, the tombstone whose row stays would be silent. The source's other tables still lose their rows. Keys are now in such a source's input digest.

**Cost.** Such a source fetches keys and headers, and parses each key. That was not timed. One stray flags its table for good; tombstones then still delete the other rows, but are rejects too.

## N751: rows without a mark

A row that an earlier release stored, or whose record had no key, had no mark, and so counted as having the topic's key. A tombstone could still delete the wrong one of those.

| option | |
| --- | --- |
| Trust old rows once some record has agreed with its row | A guess: one merchant who is his own owner would be enough. |
| Read the topic again at the upgrade | It may be trimmed, and the job's maps may have changed. |
| **Demand proof: note for each row that its record had its key** | Exact. An old row's tombstone stays a reject, as it was before the upgrade. |

**Fix.** Each row carries the outcome of the comparison to its owner, which stores it in place of the mark: the same key, another, or unknown. A tombstone deletes only in the first case. In the last it is a reject that says to send the row again with its key.
The outcome travels in the row's own envelope. As a message of its own, it would have been stored even when the row was rejected.

A tombstone that finds no row of its key is no reject until the table has its flag. It deletes nothing, so the table is as it would be with one.

**Cost.** An owner keeps a key and a word more for each row. The copies on the lanes do not grow. After an upgrade, a deleted merchant stays until its row has come once more, with a reject that says so.

**Tests.** `MessagesTest` in `testkit`. Two of its cases deleted rows that they had sent without a key, which is the bug. They now send keys.
