# A10: a tombstone had no single verdict

**Found by** the independent tests of decoders and of Kafka. **State:** fixed, from `Semantics.V5` on.

| How it showed | Cause | Fix |
| --- | --- | --- |
| It became a row of zeros. | A source without tables gave its decoder zero bytes. | `DecodingLoop` rejects it first. |
| `{"terminal_id":7}` deleted merchant 7. | The lone column's name was dropped. | A row's mark has a 31-bit hash of the name. Another name is a reject. |
| A second table undid it. | That table's throw took back the whole record. | The other tables get it again after the reject. |
| It was rejected twice, or rejected and applied. | The row's owner and the flag's owner each judged it. | The row's owner judges, and asks the flag, one stage later, only if there is no row. |

A bare key such as `7` names no column, and neither does a row that V4 stored. Those match any column, or else an upgrade would end all deletions.
Two kinds whose keys have the same column cannot be told apart. Verdicts are for each table, so two tables can give two rejects.

**Cost.** An object key is parsed twice. A table that nothing looks up adds a stage. Neither was timed.

**Tests.** `ErrorsTest`, and `MessagesTest` with `batchesOfV4KeepTheirVerdictsOnTombstones`.
