# Early cuts, early decoding and rehearsals on real nodes

These runs tested [the shorter rounds](../decisions/kafka-rounds.md), the rehearsal and `order=partition` from outside. All nodes shared 4 crowded cores, so they say nothing of latency. Each ran once.

The job chains each key's records and batch clocks into a hash, and counts them. A plain consumer read the input and the sinks afterwards. A script checked that each offset has one row or reject, the order in each sink partition,
each hash against a plain loop, the counter, and that all jobs put each record in the same batch. It did not watch the order across partitions as rows appeared.

| run | records | lost cuts | result |
| --- | --- | --- | --- |
| Twins and a second job on 24 partitions; brokers 10, 25 and 40 ms behind; transactions, a quarter aborted; 168 calls for decisions | 46,548 | 1 | Both jobs, the calls and a replay were right. The script read the backfill's sink too soon, so that has no verdict. The twin was given up after 100 s, at 3,000 a second. |
| Likewise on 6 partitions, a broker 120 ms behind, checkpoints every 1 and 2 s, and `Rivals` patched to see none | 6,555 | 51 | Both jobs, 88 calls, a backfill and a replay were right. |
| 12,000 a second, 50 ms batches, `order=partition`; three upgrades that change the input's fields; 3 partitions grown to 5; a publisher killed, a broker, then both; a publisher frozen | 1,653,891 | 0 | Right, with a backfill and a replay. No batch mixed two revisions' fields. |
| Twins and a second job on producers' timestamps: one in 30 from 5 s behind to 40 s ahead, then a producer 3 s ahead; a worker killed | 17,362 | 0 | Right, with a backfill. 2,063 were late, probably from the cold producers; that was not checked. |
| A cancel and a killed leader in a rehearsal; a submit onto live traffic; a second heavy job | 13,674 | 0 | Right. No worker rehearsed beside the running job. |
| Code that throws on made-up records | 1,483 | 0 | Right. |
| Code that hangs on one, or fills the heap | | | [N780](../bugs/N780-made-up-records.md) |

No made-up record showed in a topic, a state or a counter, and the brokers had no topic or group of a rehearsal.

Real rivals seldom lose a cut, so only the patched run says much about what follows one. It shows that nothing of such a batch is kept. But each cost a second: [N781](../bugs/N781-pause-after-a-lost-cut.md).

`EarlyCutTest` once demanded that the next batch waits for the seal, and so nothing could rest on a lost cut. Its successor checks that each batch is confirmed by its own seal, and left that out.
So a new case loses the first of two early cuts, and demands that the second fails too, though it ends where the seals say.

Not tried: CSV, TLS with changed certificates, a sink of one's own, and batches that page to disk.
