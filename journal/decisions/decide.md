# A decision in one call

**The problem.** A payment gateway had to post a record, and then search everybody's rows for its own. The median was 187 ms with one caller and 682 ms with 60. Only the leader took input, 32 requests at once, and a topic
took 1,600 new keys a second. The goal is a p99 under 100 ms at 20,000 calls a second, on brokers that fsync, beside a million records a second through Kafka.

## Storing a key's record once

Only the last option was built. The others lost on paper.

| option | rounds of replication | why not |
| --- | --- | --- |
| A key's hash picks a partition, which has one fenced appender. The key travels in a header. | 1 | Calls must be forwarded, so a frozen gateway stalls a share of everybody's calls until it is found out. Its heir must fence it with a write, and Kafka has no write that a job does not read. It must also read a busy partition back to its last note of the index. Ingest's `?key=` picks the partition otherwise, so there would be two mechanisms. |
| Append every try, and let the job drop repeats | 1 | The log then has a record twice, for every other reader. The keys become part of each job's state. |
| Today's claim for each request | 2 | Three appends a call, at about 2 ms of the brokers' CPU each. |
| **One claim for all calls of 5 ms** | 2 | Chosen. No gateway owns anything, and the [claims of 721f7938](ingest-keys.md) are claims with one part. |

The hard part of sharing a claim is a writer that dies before its append. A repeat then has one of a hundred records, and cannot finish the piece. Nor can it take its key elsewhere, since the writer may only be frozen.

The answer is that a producer id and a sequence are a *slot*, which a partition fills once. Anybody may send any of a claim's parts to its slot, with a header that lists the omitted ones. Whatever gets in settles the claim, and frees the other keys.
The same rule covers a writer that has lost some keys to another gateway's earlier claim, so a race costs the bystanders no round.

- **A trap.** A broker takes a batch with the same first and last sequence for a repeat, and acknowledges it with the other's offset. Two repeats of one record each would both believe that they are stored, and one would get the other's decision.
  So whoever sends less than the whole claim reads the slot back. The whole claim needs no such read, since every other batch is shorter.
- **A claim that gets none of its keys** is withdrawn, and its slot is used again. Otherwise callers who send each key to two gateways would have brokers remember millions of producer ids. That is safe only if no entry is written twice, so no write to the side topic is repeated, and a search is noted by an entry of its own kind.
- **Memory.** Five minutes at 20,000 a second are 6 million keys. As objects in a `LinkedHashMap` they would take over a gigabyte, by count. They now lie in arrays, with one word each in 1,024 small tables.
- A worker that trims its input read all claims into memory. It now keeps only the unsettled ones.
- `FormerCsvBody` stays. A claim of ef2796fd holds the digest that only it can work out, and without it a repeat across that upgrade would get 422.

## Getting the rows

| option | |
| --- | --- |
| A gateway follows all rows | Its work grows with the job, and so does each worker's for each gateway. |
| Workers push the wanted rows ahead of the commit | Saves one round trip. But each append must then be announced to all workers, and a late repeat needs the next way too. |
| **Ask for them after the commit** | Chosen. One way for new and old batches, for either twin, and for blocks that were made again. |

A record's rows are those of its own batch. A join's later pairs and a window's result would make an answer change with time, or never end.

## The server

The JDK's server has one thread that accepts, and reads each request's headers on another. It was not measured. A second port for Netty would have changed every cluster's layout, so Netty serves all of the API.
Handlers that block get a thread and streams as before, and only a call is served on the sockets' thread.

## Overload

A gateway goes by its own calls: how many wait, and how long since any new one was decided. The source's backlog, by which ingest goes, counts what a sink has not got. Payments would then be refused while some sink is away.

## The roofline

A call must wait for two rounds of replication, half a batch interval on average, the batch's way to its commit, and one round trip for its rows. With rounds of 8 ms and a commit 30 ms after the close, that is 52 ms.
A call needs a read and a write of its socket. Those threads took 55 µs a call, and all of a gateway 93, so two gateways took 1.9 cores for 20,000 calls a second. On four other cores it was 30 and 54 µs.
Ten million keys took 439 MB, and 0.35 µs each to add, or 0.73 while old ones are forgotten.

## Where the time goes

One 32-core EPYC with one disk, Java 17, 4 workers of 4 cores, 3 brokers and 20,000 calls a second. Each row is one window of 10 s in a run that was still warming up, in the order given, so small differences mean little. Times are p50/p99 in ms, from timers that were not kept.

| Kafka's rate, batch | rounds apart | wait for the round | claim | append | from there to the answer | of that, the rows | the call | close to commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 200,000, 10 ms | 5 ms | 3/29 | 19/65 | 14/55 | 52/113 | 2/9 | 96/199 | 48/115 |
| | 2 ms | 3/32 | 21/58 | 14/53 | 44/91 | 1/9 | 90/180 | 42/96 |
| | 10 ms | 6/11 | 8/21 | 8/22 | 41/85 | 1/7 | 67/116 | 37/75 |
| | 5 ms | 3/6 | 12/31 | 10/26 | 40/71 | 1/17 | 69/102 | 37/64 |
| 1 million, 10 ms | 5 ms | 4/30 | 19/56 | 24/58 | 54/127 | 1/15 | 110/192 | 60/132 |
| 1 million, 20 ms | 5 ms | 5/41 | 29/73 | 25/57 | 64/96 | 2/11 | 131/191 | 62/91 |
| | 10 ms | 6/12 | 18/49 | 22/50 | 60/97 | 1/9 | 112/163 | 59/94 |

- **More rounds make each slower,** by about what they save in waiting, or more. So rounds are now 10 ms apart while one is under way, and 5 otherwise.
- **Pushing rows ahead would gain 1 ms** of the median. It was not built.
- **At a million a second, the job's own commit takes all of the goal's 100 ms** on this disk. A design without the claim's round would still miss it there.

## The result

[The manual](../../docs/gateway.md#speed) has three runs of `benchmarks/decide`. The goal is met with all folders in memory, and about met with fsyncs beside 100,000 records a second. **With fsyncs beside a million it is missed.**
In that run the host also kept back 356 s of CPU time, against 49 in the next, and the load through Kafka had not ended when the run was cut off.

## What failed

- **A client that had fallen behind stayed behind** for a minute on four shared cores, at 3 to 12 s a call, while the gateways took 0.2 s. Netty runs tasks for a second before it reads, the client opened a connection for each call that found none free,
  and a call that had waited 2 s for one went to the back of the queue. The first two were changed together, and that run was no better: its cores were simply full. The third was not timed by itself.
- **With TLS a cold client took 14 s over calls at 200 a second,** for 25 s, since it began a handshake for each. With 16 at a time on BoringSSL, and 8 rounds at once in place of 16, it was 6.7 s for 10 s.
- **A gateway that comes back costs more than its death:** 31,000 late calls in 7 s, against 9,400. It reads its keys at its first call, and its code is cold. A client that raises its share over 30 s is in the commit "Try a slow start for a gateway that comes back".
  The one pair of runs on a crowded machine differed more before the fault than after it, so it was dropped. A rehearsal of the gateway is the likelier cure.
- **A wrong guess:** that one record which has waited 5 s shows overload. It may be stuck by itself, as on a block that is being made again. Now any later record's outcome clears it.

## Under faults

48 callers sent 23,382 keys over TLS, a third of the keys to both gateways, on a cluster that 721f7938 had begun. Each coordinator was frozen and killed, two brokers frozen and one killed, a worker killed and a metastore member frozen.
Each key had one answer, equal to its one stored row, and 2,096 pieces omitted parts. Two keys that 721f7938 had stored, one with several pieces, got their first answers. A late repeat took 17 ms.
