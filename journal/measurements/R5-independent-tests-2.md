# Independent tests of the fixes for wrong answers

These ran on 05f44354, as separate processes on four busy cores, so they judge rows and not times. Clusters had one to three workers and one broker.
They found [three wrong answers](../bugs/R5-what-a-second-look-at-three-fixes-found.md), which eedb4644 fixes. A row with a star ran again on that commit, and one with two stars only there.

| What was tried | Result |
| --- | --- |
| * 32 CSV texts as a file and over HTTP, and 6 with options or two files | **`12.000` was twelve** in three. Rows without values, stray quotes and spare cells were read rightly, rejected or refused. |
| ** 62 spellings of one CSV file, as a file and over HTTP | No silent misreading. |
| * Backfills and ranges with the cuts whole, emptied, emptied with their notes, and deleted but for two entries | **The last gave other batches.** The first agreed with the live job, and the others were refused. `start=latest` and `accept=lost_cuts` passed. |
| * A registry with an unknown id, a missing id that then gets another schema, and no schemas at all | **A backfill swapped two values** in the last case. The unknown id was one reject. The job waited at the missing one, and then read it rightly. |
| * Avro times in three units: by the subject, by the records, after an upgrade and after an export | The first unit stayed, and records in another were rejected. |
| The store fails after it has taken a `set`, which is confirmed, or ** withdrawn. Then a copy and a restore on another cluster. | Copies were refused until `--last-change`, and then agreed with the job. A restore with the wrong word was refused. The sink had each row once, with the right value. |
| A mirror, from exports before and after the topic's first idempotency key | The later was refused. The earlier answered 409 to a repeat and a call, also after an export and a `reconnect`. `accept=lost_keys` ended that. |
| Jobs of two clusters on one sink topic: side by side, in turn, `resume` beside a running and a stopped successor, and `resume` during the successor's submit | Each row came once. An ordinary stop and resume passed. In the race the resumed job won, and the successor failed by name. |
| A PostgreSQL `Sink` of three shards, at about 200 records a second: a worker killed, one frozen, and then the leader, a worker and the database at once | 11,896 rows, each once and in its key's order. |
| Two running copies of that cluster, with different input | One filled the table. The other failed with no row written, also after a `resume`. |
| * A jar of 0.4.0, through 0.5.0 to this release, with whole restarts | It started no batch until its upgrade. Its export was refused, and so was a rollback (**). 833 batches replayed (**). A jar of 0.5.0 went on. |

**A refusal that hits ordinary use.** In a file whose rows begin with a number, the quoted address `Acme Ltd`, a line end and `12, High St` counts as rows between stray quotes. The manual says so, and the message names
`rows_in_cells=true`. Over HTTP such text must go as JSON. It is not changed.

**Not tried.** A real registry or object store, MirrorMaker, a restore into a mirror with `--last-change`, Protobuf, logins with few rights, a rolling upgrade with a tolerant jar,
a job that is frozen while its successor begins, and high rates. Each race ran once.

## Changed tests

These were read, and not run against broken code.

| Change | Verdict |
| --- | --- |
| 7087b94a, `--no-try` | As strict. `UserCodeTest` also asserts the new refusals. |
| 7bf3703b, `UnknownCutsTest` and `SchemaLogTest` | As strict. The same outcomes are asserted with expiry staged by a note, and the two waits are meant. |
| 934a7447, `EarlyDecodingTest` | As strict. Two fetches give the two tasks that one gave before. |
| adcd27d1, `GateClient` | No assertion changes. It now also repeats after `CORRUPT_MESSAGE`, so a single such answer would pass unseen. |
| bf9f2c74, `BrokersGateTest` | As strict. It counts partitions in the place of 209 rows, but the visible end must still go from 8 to 217 on every copy. |
| `SinkCheck` | Order across logs is now checked when a row is served, as the gate needs. Without a gate that is the same instant, and order within a log is still checked at each append. |
| fd645338 and 6e01f8d6, protocol 5 | Only cases of peers that are now refused are gone, and the refusal is asserted. The tolerant job is now planted in the metastore. |
| 281f3fa3, `WithdrawnChangesTest` | Stricter. The expected failure is gone, its assertion stays, and the random runs check copies too. |
| 1c4e1c6a, a replaced value | Sound. It passes only a value that was stored, and that a later one replaces from the same batch. |
