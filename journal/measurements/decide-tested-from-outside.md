# Calls, messages, counters, state and tokens, tested from outside

Real clusters on three crowded cores, with Python's `http.client`, raw sockets and `kcat`. So nothing here says anything of speed.

**What broke:** [N750](../bugs/N750-tombstone-deleted-another-row.md), [N752](../bugs/N752-repeat-after-retention.md) and [N754](../bugs/N754-call-with-a-whole-url.md). [N753](../bugs/N753-closing-times-went-back.md) came from reading the code.

## Under faults

Sixteen callers sent each key to up to both gateways and ingest at once, with a token. Some waited 1 ms, hung up after 50 ms, or tried only once.

| run | faults | records |
| --- | --- | --- |
| TLS, before the fixes | frozen: the leader, one broker, a worker, two brokers, two metastore members. Killed and started again: the leader with a worker, and a broker with both gateways. | 4,799 |
| no TLS, twins, after them | frozen: two workers in turn, both gateways. Killed and started again: the leader with a worker, and a broker with a gateway. | 1,816 |

No record was lost or scored twice. All 200s of a key were the same, and had its committed rows. A key that got only 4xx was not stored. A caller's batches rose.
The counters matched the rows, and so did 840 reads of state, none of which was older than the caller's last answer.

## What else held

| what | tried |
| --- | --- |
| a record's rows | 400 calls through two flatMaps, `mapBlocks`, a scan, an aggregate, a window, timers, a join, a union and late records, against the outputs |
| repeats | after an upgrade, a stop, a cancel, a skip, an export, added partitions, and a delete with a new submit; keys that 721f7938 stored; three reconnects under load |
| bodies, to decide and to ingest | a BOM, chunks, `Expect`, pipelining, HTTP/1.0, half a close, cut bodies, two records, 5 MB, two lengths, huge headers |
| overload | 24,000 calls to a held job, of which a third hung up: no 429 was stored, and each 504 once |
| messages | 3,173 in a backlog, with null, empty, binary and 400 KB keys, and null, repeated, 120 KB and 2,000 headers, into Kafka |
| counters and state | through an upgrade and an export; of a stopped, a held and a cancelled job |
| tokens | 15 requests for each kind at each gateway; a revocation on an open connection, and a new token of the same name |

## Seen, and left

- A header's name that is not UTF-8 gets replacement characters, as in Kafka's Java client.
- A body with spaces around its object gets 422 from decide if ingest had its key first, since only decide takes them off.
- Once the topic of the keys is deleted, calls get 429 after 30 s. To make it anew unasked would score repeats twice.

Not tried: Avro sinks, state on disk, a failed job's state, a sink that is away, and brokers that forget producers early.
