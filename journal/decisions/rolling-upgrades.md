# Messages that outlast a release

**The problem.** A message's tag was the hash of its class's name, and its fields were purely positional. So a rename changed the wire,
any new field made an old node drop the message, and every release needed all nodes stopped. Nothing told an operator so: two releases
shook hands, and then ignored each other.

## Room for new fields

| option | for | against |
| --- | --- | --- |
| Protobuf | known to all | Generated classes beside 60 records, and a copy of each parcel on the frame path. Not built. |
| A size before every record | needs no marks | The size is known only afterwards, and large parcels are attached, not copied. Either 4 bytes a record, or bytes to move. Not built. |
| Write each link's agreed version | no extra byte | Frames are relayed, receipts merged and layouts packed once for 600 workers, so the writer does not know the reader. Not built. |
| **A count of added fields at each record's end, and a size before each of those** | One byte a record, written in one pass | A new field needs `@Added`. The pin test demands it. |

Sending and receiving a frame through `Post` with no socket, best of 12 rounds in each of six JVMs, old and new in turn, on 3 shared cores
with Java 17:

| frame | 0dc1a56 | now |
| --- | --- | --- |
| empty | 28 bytes, 321 to 517 ns | 27 bytes, 306 to 587 ns |
| 24 parcels of 500 bytes | 12,100 bytes, 2.7 to 4.1 µs | 12,123 bytes, 2.6 to 4.0 µs |

The first version called the code for added fields for every record, and its best for an empty frame was 324 ns against 291.

## Stored formats are the harder half

Every node and client reads the metastore, so a new coordinator that writes a new job record locks all old ones out. The same goes for a
new constant of an enum, which cannot be skipped.

- **A version for the whole cluster,** raised once all nodes have it, would let one release bring a format and use it. But every writer
  would have to ask it, clients cannot be counted, and there would be no way back after the raise.
- **Read in one release, write in the next** needs no state at run time, and the build can check it. It costs a release's wait. We chose it.

So nothing yet asks for the version that a link has agreed on; the handshake only demands that there is one.

## Refusing the first release

Raising the version byte of the greeting was the obvious way. But the old release then hangs up before it has proved the secret, so the
new node cannot tell it from a port scan, and the old one logs the reason only at debug level. So the greeting stays, and the versions lie
in the nonces. The old release has no message for a refusal either. It does print an address that it cannot parse, and stops, so it is
sent the notice as one. Its user sees the notice within a second, with "is not an address" after it.

## What was run

- `EndToEndTest` rewrites the classes so that every record of every message has one more field and an unknown message precedes each
  message, and moves all nodes to that build under a running job.
- Once with two builds from source: new fields in `Frame`, `Receipt` and the nested `Fence`, a new message, and `Heartbeat` renamed.
  Nine nodes were replaced 12 s apart under 200,000 events a second, all on 3 cores with the old build's reader. All 1,450 digests equalled
  the plain loop's. A new worker saw the new field as set from new peers, and as zero from old ones. The worst latency after a worker's
  stop was 2.1 to 7.1 s, and at most 1.1 s after another node's.
- Again with three workers, and new fields and the rename but no new message: all eight nodes forward, then one of each role back.
  All 2,050 digests were equal, and the worst latency was 3.3 s, at a worker's stop.

Not run: Kafka brokers of two builds, whose own calls to each other are outside this protocol.
