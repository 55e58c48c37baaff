# A3, U5: idempotency keys were forgotten early

**Found by** the independent test of input and output, on c9991584. The manual admitted the bounds (U5).

**How it showed.** A repeat with the same key was scored twice, and got DECLINE after APPROVE. That took seconds if one machine's clock was 13 hours ahead,
and 5 minutes under load with a small heap. At the documented 1,000 and 20,000 calls a second, keys lasted 40 and 8 minutes.

**Causes.** A claim was old if its writer's and its broker's clocks both said so, and on one machine those are one clock. And the index lay in the heap, so
counts bounded it. One of them depended on each gateway's heap.

**Fix.** Only a *tick* in the log of claims has keys forgotten. The index is on disk, and without room new keys get 429.

## What ages a key

Only the last option was built.

| option | verdict |
| --- | --- |
| The reader's time of day as a third vote | The reader may be on that machine too. |
| Each reader's running time since it read the claim | A gateway that restarts twice a day never forgets. Readers forget at different entries, and then disagree on who holds a name. |
| Ticks that carry a running total, of which the highest counts | A delayed tick makes the claims just before it look as old as its total. |
| **A chain of ticks** | Chosen. |

A gateway writes a tick once it has run for 5 minutes since it read the last that counted. The tick names that one, so those of several gateways count once,
and a delay only makes keys last longer. The 145th has the claims before the first forgotten, and says so by an offset, so all readers forget at the same entry. Running time
is added up in steps of at most 5 s, so not even a jump of the monotonic clock counts. One that runs fast all along would, as it would break leases.

A tick has the bytes of a search's note for a slot that cannot exist. Gateways of c9991584 pass over it, so it needs no new version and no level.
They still forget by their old rules until they are upgraded. If one has taken a key again, the later request holds the name. We first meant to keep
the earlier one, but a log of c9991584 may hold a key that was rightly used again after days.

## Where the index lies

| option | verdict |
| --- | --- |
| The heap, and 429 at its bound | 230 keys a second. |
| Takt's cold state | Its index of bundles is in memory, and it is tied to lanes and checkpoints. |
| Keys that carry their time | Needs little room, but changes every client. |
| **RocksDB** | Chosen. Its own expiry goes by the time of day, so a sweep deletes forgotten names. |

The index is a copy of the log, with the last entry that it took. A restart goes on from there if the log has that very entry, and else reads all anew.

The topic stays bounded by size, since the documented ACLs lack Delete. Gateways raise `retention.bytes` ahead of what is remembered. They never
lower it, since a gateway that wakes from a freeze would do that by a stale count. One that may not raise it refuses new keys at the limit.

## Cost

One thread did for each key what a gateway does, in claims of 100, on three crowded cores of a VM with Java 17. The files were in the page cache. One run each.

| keys in the index | that thread's CPU a key | with RocksDB's threads | resident, with a heap of 64 MB |
| --- | --- | --- | --- |
| up to 5 million, three lookups on disk for a new key | 10.6 µs | 12.0 µs | 202 MB |
| the same, with `keyExists` before `get` | 11.4 µs | 12.9 µs | 201 MB |
| 10 to 15 million, three lookups | 20.8 µs | 23.5 µs | 212 MB |
| 200 million, one lookup, as shipped | 26.6 µs | 30.2 µs | 272 MB |

We guessed that a miss was dear in the JNI layer, and it was not. The 200 million were loaded in order, and 6 million random ones timed, so merges had not reached their
steady cost. At 20,000 calls a second a key may take 50 µs. **Twelve hours at that rate, 864 million keys, were not run.** Their filters take 1.1 GB, which should fit the page cache.

- The index takes about 70 bytes a key, and the log 28. The topic keeps the size of its busiest 12 hours.
- A gateway without an index serves a topic only once it has read all keys: by the figures above about 15 minutes at 1,000 calls a second, and hours at 20,000. So does a new leader that never served the topic.
- RocksDB's jar adds 101 MB to the release.
- Keys last longer than 12 hours while no coordinator serves their topic, and all that the topic has at the upgrade last 12 more.

**Tests.** `ClaimsTest` has the clocks, the counts and the ticks, and `KeyLifetimeTest` the 12 hours, restarts, damage and the topic's limit. Two tests that demanded forgetting by count
are gone. The three cases that showed the bug hold. In an upgrade under load with six kills, 11,074 keys were repeated at gateways of both releases, and each was stored once with one answer.
On a nearly full disk a new key got 429 and a repeat 200. On a full one calls got 504, and 200 once there was room.

## Faults of the index

The independent test of keys found these in the fix above. The tests are in `KeyLifetimeTest`.

**A short MANIFEST had payments scored twice.** RocksDB took the damage for a torn write, dropped a sorted file and replayed the newer log, which had the last entry.
Now each change adds 1 to one row by a merge and puts its number in another. They differ after any hole, whichever file is lost, and the index is then made anew.
That costs two small rows for each entry of the log, which was not measured. Test: `anIndexWithAShortManifestNeverHasALaterRowWithoutAnEarlierOne`.

**A repeat at a stopped job got 409, "nothing was stored",** after a bit of the index flipped. A failed lookup counted as an unknown key. A final refusal now needs
a lookup that succeeded, and else the call gets 429. Test: `anIndexThatCannotBeReadCallsNoKeyUnknown`.

**With noexec on the node's folder and the temporary one, calls hung,** and each try left 19 MB of RocksDB's library behind. The second try now goes to `-DZstdTempFolder` if that is set,
as Kafka's client needs it to be there, and the copy is deleted at once. It takes a mount to show, so only the tester's script checks it.

**Open: another gateway's keys can fill this one's disk.** `KeyRoom` stops only its own claims. Repeats then get 429 here until there is room, and none is stored twice.
To stop indexing at the reserve is not enough, since a call waits until the log is read. Gateways would have to tell each other of their room.
