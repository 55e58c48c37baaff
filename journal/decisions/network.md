# The real network

**The problem.** A message costs more than its bytes, a 600-worker cluster has one core a worker, and among many
new links some never open.

## Decisions

- **The protocol runs on Netty's event loop**, so a message is never handed between threads. Netty lets queued
  tasks keep the loop from its sockets for up to a second; here the limit is 1 ms.
- **Messages under 2 KB are copied together** ([now under 32](calm-path.md)), and flushed once a turn. Longer ones are sent as they are.
- **Each message that arrives gets a buffer of its own size.** Slices of a shared read buffer would save one copy,
  but the engine keeps some messages for seconds, and each would pin its neighbours. Without TLS, the bulk of a
  long message is read straight into its place. The sliced design was not built.
- **Either side dials, and a dial gives way** to a connection that arrives first. A fixed rule, such as "the lower
  address dials", would leave a pair apart whenever that one direction does not open.
  At first the dial that gave way was reported as a broken link. A test of twelve nodes that dial at once passed
  several times by luck; repeated on four busy cores, it failed 263 times in 300, and after the fix never.
- **TCP gives up after 5 s** without an acknowledgement, and a dial after 1.2 s. After a cut of 20 s between network
  namespaces, a worker's links were all back 0.02 to 0.95 s after the heal (one run).
- **One certificate for the cluster, and no check of host names.** All nodes hold the same secret anyway, and
  machines can be added without new keys. The JDK's `keytool` makes it, which spares a library of 8 MB.

## Figures

Two nodes in one JVM on loopback, each message answered by 8 bytes; one run of 1.5 s for each cell, on a shared
32-core machine with Java 17.

| message | in flight | plain | TLS (BoringSSL) |
| --- | --- | --- | --- |
| 30 B | 1 | 11,500 /s | 8,600 /s |
| 30 B | 256 | 961,000 /s | 882,000 /s |
| 32 KB | 32 | 3.1 GB/s | 1.7 GB/s |
| 1 MB | 8 | 3.7 GB/s | 2.3 GB/s |
| 200 MB | 1 | 1.2 GB/s | 0.7 GB/s |

A timer of 200 µs fires 94 µs late at p50 and 174 µs at p99.

A message above the pool's 4 MB chunks gets fresh memory, which probably explains the last row. Under TLS it is
also encrypted in one go, and holds the loop meanwhile. Bulk data should travel in pieces of about a megabyte.
