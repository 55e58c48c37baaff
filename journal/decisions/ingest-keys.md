# Idempotency keys

Many requests now [share one claim](decide.md), which also lifted the bounds below.

**The problem.** With two of three brokers frozen for 20 s, ingest gave up after 15 s and answered 503. The leader of the partition
had the records, and replicated them when the others woke. The client's retry then stored them again, and 500 transactions
were scored twice.

A request has up to 4 MiB, a Kafka record batch about 1 MB, and the retry may reach another coordinator while the first one is
frozen with the request in its socket. Only the last option below was built; the others lost on paper.

| option | why not |
| --- | --- |
| A producer id derived from the key | Needs nothing else, but a broker keeps each id for a day. One payment a request at 100 a second is 8.6 million ids on the heap of brokers that may be somebody else's. It cannot tell a reused key from a repeat, and after a restart a broker knows only an id's last batch. |
| The key in a record header, and an index built from the input topic | A takeover would read hours of a topic that takes millions of other records a second, and nothing fences the old leader. |
| A transaction over the records and the key | Four rounds of replication, and a coordinator that dies inside one stalls the job's reader until it times out. |
| Keys in the metastore | Every commit would queue behind ingest, and all keys would be in each member's heap and snapshots. |
| **Claims in a side topic** | Chosen. |

A claim fixes a piece's producer id and sequence before it is sent. So the side topic decides between racing coordinators, the broker
drops the repeats, and nobody needs a fence. An id serves piece after piece, and is dropped as soon as one's outcome is in doubt.
Brokers thus remember about as many ids as there were requests at once.

Our first plan had one claim for a whole request, and sent all its batches again. It is wrong: a broker that has lost sight of a
producer accepts any sequence, so a refused first batch and an accepted second one do not show that the first is stored.

A key lasts 12 hours because the broker's memory of an id, a day, has to outlast it. The bound of 500,000 is for the coordinator's heap.

Without a key, the fix is patience: Kafka's own producer repeats safely for as long as it lives, so it is now given 55 minutes and is
not closed when the coordinator loses the lead. Clients with short timeouts would then pile up copies that all land when the
brokers return. So a partition that has stalled for 5 s takes no new request.

Both halves first leaned on the broker's memory of a producer, and a note asked users to keep `producer.id.expiration.ms` above 12 hours.
Takt cannot read that setting without a right on the whole cluster. Now a claim holds the partition's end from before its first
write, and every repeat first reads the log from there. That costs one ListOffsets a request. Our first version searched only
between calls: with an expiry of 3 s and a coordinator frozen for 8 s, it stored 20 of 67,520 records twice. Requests without a key now
use the same pieces in place of Kafka's producer, which also hid the brokers' reason for a refusal. They no longer share a write.
