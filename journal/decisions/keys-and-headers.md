# Keys, headers and tombstones

**The problem.** A job saw only a record's value, so a trace id could not reach its decision. A tombstone was a reject, and the deleted merchant stayed in the table (N705).

## The API

| option | why, or why not |
| --- | --- |
| `Context.headers()` at every step | The engine would carry headers through every shuffle for all jobs, and windows and timers have none. |
| Annotations on input components | Five formats and users' decoders would each have to fill them. |
| `output(name, keyOf, headersOf)`, with hidden columns, as [the plan](protocol-4.md) had it | Changes the row format and every stage of publishing, and `takt read` would not show them. |
| **Two value types; a component of such a type is the row's key or headers** | No new method on `Stream`, and no new format. They are text columns, so the digest, the order of rows, remakes and upgrades cover them as they are. |

`RowCursor` hides the two columns from sinks, so no encoding or schema knows of them. Both types hold their escaped text and nothing else, since most headers only pass through.
Timestamps of rows were left out: the sink uses them to keep stale writes away.

## The source

Cuts are shared by all jobs on a topic, so keys and headers may not count in a record's weight or witness. They do count in what a reader unpacks at once, and in when it sheds values.

| option | |
| --- | --- |
| Always keep them | Every job would copy them. |
| Fix it when the source is opened | Wrong: a live upgrade keeps its reader, so the new code would see no headers, and its replay would. |
| **Ask the sink at each read** | A cut that was fetched without them is fetched again, as one with shed values is. The source's context has a hint, so that this happens only after an upgrade. |

A tombstone's key comes before the length that says it is one. The unpacker leaves the key in its window until then, and copies nothing for other records.
For a job that reads only values, unpacking a record with a key, a header and 140 bytes took 76, 81 and 83 ns of CPU time before, and 73, 77 and 93 ns after, in turn on a busy machine.
Its decoding loop is unchanged. No whole job was timed, with or without messages.

## Tombstones

The table's key is a function of the value, and a tombstone has none.

| option | |
| --- | --- |
| Remember each Kafka key's table key | Works for any key, but is a second state and a further stage, which running jobs lack. |
| Also read 8 bytes as a long | A registry's frame around an id from 8,192 to a million has 8 bytes too. The tombstone would delete nothing, or another row, in silence. |
| **Read text and JSON, and reject the rest by name** | `messages` covers the rest in three lines. |

What is left: a table that is keyed otherwise than its topic, by the same type, loses the row of the tombstone's key. The manual says so.

## Tests

`MessagesTest` in `testkit` (any bytes through a shuffle and state, both digests, V3 unchanged) and in `cli` (Kafka's own clients, with a live upgrade to `messages`),
`UnpackerTest` and `RecordBatchPackerTest` against Kafka's classes, and `TracedJobTest` through storms.
