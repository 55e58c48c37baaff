# What we assume of ZooKeeper, Kafka and Netty

The promises rest on how these libraries behave at their limits, and most of that had been taken from memory. So every
use was read again, beside the library. No sources jars were to be had for the pinned versions: ZooKeeper 3.9.6 and
Kafka 4.4.0's client, storage and group listing were read decompiled. **Netty 4.2.21 was not**: only our use of it was
read, against its API as we know it. Kafka's controller and replica manager were not read either.

## Faults, all fixed

| library | what it really does | the harm | found by | test |
| --- | --- | --- | --- | --- |
| ZooKeeper | A new leader rewrites its snapshot in place, unsynced. No file's name is synced. | A power loss could tear the only snapshot that the log can be read from. Our earlier fix synced at the start and every 30 s. | reading | `DataFolderTest` checks that it is not in place; no test cuts power |
| ZooKeeper | It passes over an unreadable snapshot, or a log that breaks off, and goes on with what follows. | A member claims the newest zxid, lacks earlier writes, and can lead. | reading, then shown | `DataFolderTest` |
| ZooKeeper | It exits at every start if its epoch files do not fit its log, as after a kill while it takes a leader's snapshot. | The member never returns by itself. It now copies from the others. | reading | `DataFolderTest` |
| ZooKeeper | Its log reader deletes a last file that is empty, as a new one briefly is. We ran it beside the writer, for reports. | Confirmed writes could go to an unlinked file. | reading | none; the reader is no longer called |
| Kafka | It cuts a damaged old segment that it indexes anew, and keeps the later ones. | See [Brokers](kafka-brokers.md#damage-in-old-segments). | reading | `DamageTest`, `DurabilityTest` |
| Kafka | Its list of groups omits, without an error, those of a partition that is moving. | One job could trim input that another held. | reading | `InputSafetyTest`, with a list that we thin out |
| Kafka | The client repeats a commit whose connection closed, and before 4.0 a broker cannot tell which transaction it is for. Our timeout of 2 s makes repeats likelier. | Half a transaction committed, and rows published twice. | reading the client; the broker's side is from memory | `TransactionsTest`, on a mock producer |
| Linux | Under a CPU quota the JVM reports cores that a yield never finds crowded. | Spinning would use up the quota, and stop the whole process for the rest of each period. | reading | `CpuQuotaTest`, on files; never run under a real quota |

A member is now refused if its history skips a zxid, unless a new epoch starts there and the digest of its tree is the
one in the log. The digest alone would not do: ZooKeeper reported a mismatch once, while it applied writes over a leader's
snapshot. In 40 rounds of kills under 98,000 writes, no member was refused and no confirmed write lost.

## What held

- A refused write and an empty one both go through a quorum, so a deposed ZooKeeper leader can answer neither.
- A record that Kafka's producer fails, even before it is queued, fails the transaction.
- Followers fsync each append under `flush.messages=1`.
- A paused partition's buffered records do not stop a consumer's fetches from that broker.
- In our use of Netty we found no buffer that is leaked, freed twice or used off the loop.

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
| rows; parcels; chunks behind a right checksum | `RuntimeFuzzTest` | 1,000,000; 250,000; 125,000 each |
| a broker's segments | `DamageTest` | 10,000 |
| block segments and their indexes | `DiskTest` in `sim`, which has no cap on memory | not run longer |

`-Dfuzz.rounds=N` and `-Dfuzz.seed=N` run them longer. The first three cap what each call may allocate. Only `DamageTest`
found a fault, in the new code that it tests. Mangled rows and parcels can decode to other values: their checksums are
the block's and TCP's or TLS's. Chunks of windows, timers and cached records, and carries, are not mangled behind their
checksums.

Sample files were also rewritten as spreadsheets and editors save them, about 240 ways in all: CSV and JSON lines as files
and over HTTP, a profile, weights, Kafka settings, `cluster.properties` and the secret. None was misread silently;
weights and Kafka settings were only seen to be taken or refused. By reading, a record of a sink's progress that lacked a key counted as batch 0; it is now refused.
