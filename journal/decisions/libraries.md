# What we assume of ZooKeeper, Kafka and Netty

The promises rest on how these libraries behave at their limits, and most of that had been taken from memory. So every
use was read again, beside the library. No sources jars were to be had for the pinned versions: all was read
decompiled, and only the methods that our use reaches.

| library | what was read |
| --- | --- |
| ZooKeeper 3.9.6 | see the faults below |
| Kafka 4.4.0 | the client, storage and group listing; the controller's elections, eligible replicas and registration; a partition's acknowledgements, high watermark, offsets and trimming; the end of a transaction. Not the metadata quorum's own elections, nor a follower's truncation. |
| Netty 4.2.21 | `SslHandler`'s writes and closing, the event loop, epoll's reads, writes and connects, the acceptor, the decoder's removal and the pool's defaults. Not the NIO fallback, nor BoringSSL's binding. |

## Faults, all fixed

| library | what it really does | the harm | found by | test |
| --- | --- | --- | --- | --- |
| ZooKeeper | A new leader rewrites its snapshot in place, unsynced. No file's name is synced. | A power loss could tear the only snapshot that the log can be read from. Our earlier fix synced at the start and every 30 s. | reading | `DataFolderTest` checks that it is not in place; no test cuts power |
| ZooKeeper | It passes over an unreadable snapshot, or a log that breaks off, and goes on with what follows. | A member claims the newest zxid, lacks earlier writes, and can lead. | reading, then shown | `DataFolderTest` |
| ZooKeeper | It exits at every start if its epoch files do not fit its log, as after a kill while it takes a leader's snapshot. | The member never returns by itself. It now copies from the others. | reading | `DataFolderTest` |
| ZooKeeper | Its log reader deletes a last file that is empty, as a new one briefly is. We ran it beside the writer, for reports. | Confirmed writes could go to an unlinked file. | reading | `MetastoreTest`, with an empty log put beside a member |
| Kafka | It cuts a damaged old segment that it indexes anew, and keeps the later ones. | See [Brokers](kafka-brokers.md#damage-in-old-segments). | reading | `DamageTest`, `DurabilityTest` |
| Kafka | Its list of groups omits, without an error, those of a partition that is moving. | One job could trim input that another held. | reading | `InputSafetyTest`, with a list that we thin out |
| Kafka | The client repeats a commit whose connection closed, and before 4.0 a broker cannot tell which transaction it is for. Our timeout of 2 s makes repeats likelier. | Half a transaction committed, and rows published twice. | reading the client and the broker | `TransactionsTest`, on a mock producer |
| Kafka | 4.4.0 takes a partition without a leader for deleted, and completes a transaction without writing its marker there. | Publishing stopped for good after a broker's restart. By reading, a later abort would also drop those committed rows. | `KafkaJobsTest` failed once: the transaction log said complete, and two partitions had no marker | `PatchesTest`; fixed only in the brokers that Takt runs |
| Netty | An `Error` in its I/O handler ends the loop's thread, which is only logged. | A node without sockets or timers that does not exit, so that nothing restarts it. | reading | `RealWorldTest` |
| Netty | A channel whose registration failed throws on `connect`, inside a listener that only logs. | That peer is never dialed again. | reading | none; it needs the system to refuse `epoll_ctl` |
| Linux | Under a CPU quota the JVM reports cores that a yield never finds crowded. | Spinning would use up the quota, and stop the whole process for the rest of each period. | reading | `CpuQuotaTest`, on files; never run under a real quota |

A member is now refused if its history skips a zxid, unless a new epoch starts there and the digest of its tree is the
one in the log. The digest alone would not do: ZooKeeper reported a mismatch once, while it applied writes over a leader's
snapshot. In 40 rounds of kills under 98,000 writes, no member was refused and no confirmed write lost.

## What held

- A refused write and an empty one both go through a quorum, so a deposed ZooKeeper leader can answer neither.
- A record that Kafka's producer fails, even before it is queued, fails the transaction.
- Followers fsync each append under `flush.messages=1`.
- A paused partition's buffered records do not stop a consumer's fetches from that broker.
- Kafka's high watermark stands still below `min.insync.replicas`, so a job never reads a record that has one copy.
- A broker that registers after a crash leaves every set of in-sync and eligible replicas. When both sets are empty the
  last leader leads, whatever it holds, which is what [our catch-up](kafka-brokers.md) is for.
- A new leader whose high watermark lags gives an error that clients retry, not an old end. A fetch is out of range only
  beyond the log's end.
- In our use of Netty we found no buffer that is leaked, freed twice or used off the loop. `SslHandler` copies before it
  joins small writes, so it never changes a buffer that we share between links.
- Netty never refuses a write, whatever the water marks, so `Backlog` is the only bound. A write's success means that the
  kernel has it, and we take it for no more. Bytes that follow our handshake are passed on when its decoder leaves.
- Netty's 10 s for a TLS handshake match ours. Its connect timeout closes the socket, and the error number tells a refusal.

## Left as they are

- `SslHandler` encrypts 16 KiB at a time, and only up to the high water mark ahead of the socket. That is its default of
  64 KiB; we did not time a higher one. Closing a healthy link would encrypt its whole backlog, but a broken one fails on
  a write first, which bypasses that.
- The loop looks at its quantum of 1 ms only after each 64 tasks.
- An accept that fails, as without file descriptors, stops accepting for 1 s.

## Ports

`PortsTest` finds each port of a real cluster's processes, and speaks its protocol without the secret. With ZooKeeper's
logins switched off, each of its three probes of them fails. The first probe of the election port did not: it greeted as
an observer, which is turned away in any case.

Left as they are:

- ZooKeeper's client port, always on loopback, answers `ruok` and `srvr`. The second cannot be switched off, and tells
  the version, the role and some counts.
- By our reading, a stranger who connects to a leader's quorum port and says nothing keeps followers from joining for
  10 s, and idle connections can use up the election port's threads or the 60 that the client port allows.

## Decoders

| decoder | test | longest run |
| --- | --- | --- |
| stored records and the engine's messages | `FuzzTest` | 100,000 rounds for each type |
| input records in JSON, CSV and binary; JSON also against another parser | `InputFuzzTest` | 1,000,000 each |
| rows; parcels; chunks of keyed state behind a right checksum | `RuntimeFuzzTest` | 1,000,000; 250,000; 125,000 each |
| chunks of windows, sessions, timers, watermarks and cached records, and carries, likewise | `RuntimeFuzzTest` | 250,000 for each of two jobs, shared among its chunks |
| a broker's segments | `DamageTest` | 10,000 |
| block segments and their indexes | `DiskTest` in `sim`, which has no cap on memory | not run longer |

`-Dfuzz.rounds=N` and `-Dfuzz.seed=N` run them longer. The first three cap what each call may allocate. Only `DamageTest`
found a fault, in the new code that it tests. Mangled rows and parcels can decode to other values: their checksums are
the block's and TCP's or TLS's. Not fuzzed are the framing of a replay's bundles, partials, and the brokers' catch-up
messages, which only holders of the secret or a broker's neighbours on loopback can send.

Sample files were also rewritten as spreadsheets and editors save them, about 240 ways in all: CSV and JSON lines as files
and over HTTP, a profile, weights, Kafka settings, `cluster.properties` and the secret. None was misread silently;
weights and Kafka settings were only seen to be taken or refused. By reading, a record of a sink's progress that lacked a key counted as batch 0; it is now refused.
