# The metastore

All figures are from one 32-core machine that others were using at the same time, with load averages of 5 to
50, on Java 17. They come from small throwaway drivers on top of the tests' `TestEnsemble`.

## Why ZooKeeper

The engine needs conditional writes of several entries, watches, and a store that `takt cluster up` can start
with nothing but a JDK. ZooKeeper 3.9 embeds from Maven Central, and many users already run one. No other
store was tried: etcd is not a jar, and a Raft of our own would be the riskiest code in the project.

Curator was planned and left out. What it adds is retries and recipes. A retried write hides an unknown
outcome, and leadership here is a lease made of plain writes.

A write of 300 bytes takes 3.7 ms at p50 and 24 ms at p99, on a disk shared with other work. Forty writers made
943,000 writes in 94 s, and a member's folder swung between 36 and 156 MB with no trend. ZooKeeper purges
hourly at best, so the member does it every 30 s.

## How nodes reach it

**The problem.** ZooKeeper hangs up on all clients at each election. The table has the longest gap between
confirmed writes, over three writers, for each of five faults in a row. The 600 idle clients each hold a
watch, and all run in one JVM.

| design | clients | leader killed, ms | leader frozen, ms |
| --- | --- | --- | --- |
| every node is a ZooKeeper client | 3, plain | 758, 665, 468, 845, 715 | 2824, 2516, 2256, 2799, 2759 |
| the same | 3, TLS | 537, 696, 665, 750, 850 | 4759, 4467, 4401, 4705, 4434 |
| the same | 603, TLS | 47898, none, none, 8232, 14318 | not collected |
| nodes call a member over Takt's network | 3, plain | 424, 584, 420, 590, 666 | 2533, 2534, 2377, 2384, 2410 |
| the same | 603, TLS | 1169, 830, 616, 584, 616 | 2573, 2389, 2445, 2708, 2712 |

"None" means that no write at all was confirmed between those faults; the 48 s gap spans them.

**The loser** is in commit 239344f. It already avoided ZooKeeper's own reconnection, which sleeps for up to a
second between tries. With 600 clients it collapsed: logins timed out and were made again faster than they
finished. Part of that was the driver, whose one JVM grew to 6,600 threads, so real machines might have done
better. But the members were busy too, and by our reading ZooKeeper builds a new TLS context for each session.

**Chosen** (4104294): a member holds the only session with its own server, on loopback, and serves calls on the
network that nodes use anyway. Links stay open through an election, and only the clients of a dead member move.
Workers load no ZooKeeper client. The price is one more hop and about 400 lines. A user's own ZooKeeper is still
reached directly, and has the loser's weakness.

The 4.5 s for a frozen leader under TLS went away in the same step as `closeSocketAsync` was set (723a3e5). We
believe that closing the TLS socket waited out a second timeout, but did not measure that change alone.

Giving up a leader after 2 s is most of a freeze's cost. The same limit applies to a follower's fsync, so a
shorter one would trade a rare 2.5 s for elections on every busy disk.

## Late links and members

Every batch crosses two single links: the committer's to its member, and the reader's to its own. A stall of either, or
of that member, held batches up for as long as it lasted, up to the 2 s after which pings give a member up.

| option | verdict |
| --- | --- |
| A detour through a third node to the same member | Not built. It does nothing for a stalled member. |
| Send a late write to a second member too | Not built. The twin of an applied write is refused, and only the caller can tell that from a real refusal. A held twin of a create can also pass again after a delete. Reads from two members would need a common position. |
| Move the whole session to the member that first writes through a quorum | Chosen. It is the rule by which a lost session is replaced already, so reads stay in order for the same reason, and no write is ever sent twice below the caller. |

A move answers the write under way as unknown. The first retry used to wait 50 ms and now goes at once. So a stall costs
a commit its usual time and 20 ms more, and then two writes through a quorum, or three if the first try was applied.

A reader between batches has no call that could be late. So it watches on every member, and each report carries the
change's zxid. Comparing the times of reports would have blamed the session whenever a spare was the late one.

When the whole metastore is slow, the late write is ahead of the spares' in the leader's order, and its answer cancels
the move. The patience follows the usual wait, or the extra writes would halve the rate on a slow disk. Nodes that call
rarely have no spares: 600 workers that read at one moment would each add two writes.

On a local cluster of three workers, the two members that did not lead were frozen in turn, for 400 ms in each second. Latency
runs from a record's arrival to the reader; three runs of 30 s in turn, with load averages of 25 to 80.

| | p99, ms | worst, ms | batches of 400 ms or more |
| --- | --- | --- | --- |
| before (16769ce) | 503, 470, 495 | 571, 541, 566 | 41, 18, 24 |
| with spares (1fb0866) | 136, 128, 146 | 157, 177, 220 | none |

Only the second run with spares shows a committer's move. In the others every worker's session stayed where it was, and
the reader keeps no log. A node that moves often ends on the leader, and is not struck again. Six more runs of 12 s, with
TLS and loads of up to 115 (d64d7e7), had worst latencies of 164 to 205 ms. Workers moved in four of them.

## The members' collector

A manifest of 600 workers is about 30 KB, and ZooKeeper keeps its last 200 writes in memory. So each lives for 20 s, is
promoted, and dies old. With ten such writes a second, the serial collector stopped each member for a full collection
every 26 to 38 s. That is the period of the unexplained late batches on 600 machines, but we have not seen it there.

| one run each, of 100 to 150 s | young pauses | clearing the old generation |
| --- | --- | --- |
| serial | 2 to 4 ms | 36 to 48 ms |
| G1 on one thread, sized by itself | 6 to 18 ms, growing with the heap | not reached |
| the same with 24 MB young, 128 MB in all and early promotion (chosen) | 3 to 11 ms | 8 to 13 ms, and 33 ms beside the work |

## Latest reads

`sync` followed by a read is the usual advice. But `sync` asks only the leader, and a leader that was frozen
answers before it learns that it was replaced. A latest read here follows an empty write, which a quorum must
accept. It costs an fsync, so whatever polls uses plain reads and watches. A new session starts with such a write
too, which keeps reads from going back in time when a node changes members.

## Old and empty disks

ZooKeeper believes its disk. With the guard switched off, `OldDiskTest` shows the loss: a member restored from a
copy and one that lags elect each other, and a read returns the entry as it was before a confirmed write.

The first plan was `autocreate=false` for empty disks, and holding a restarted member back until a quorum runs
without it. That leaves a hole: the leader can die between that check and the catch-up, and the member then
votes with its old disk. So the guard stays on until the member has caught up. The member asks the others how far
they are, takes the highest (epoch, zxid) as a floor, and refuses any winner below it. A winner leads only once
a majority has copied its history, so the member counts for nothing before it has caught up. The one rule covers
a running quorum, a cold start, an empty disk and the founding, so no marker file is needed.

The cost is availability: with one of three members down, a second one that restarts must wait for the first.

## A wrong guess: that a healed cut heals at once

Five members ran in network namespaces, and the leader was cut off for 20 s. Takt's own links were back within
1 s of the heal, but the member took 9.2 s: ZooKeeper had kept the election's connections, and TCP had backed off
on them. A member that has been electing for 3 s now makes new ones. After a cut of 29 s it was back in 0.9 s.
Each figure is one run.

## A full disk

**The problem.** We filled the one disk of a local cluster for 20 s. Two members exited and one stayed. With room again and the two
restarted, no leader came. The survivor had noted a write as logged before its flush failed, and went on reporting it. That
set the others' floor above anything that a disk held, so they refused every winner.

| option | verdict |
| --- | --- |
| Report only what has been synced | Not enough. ZooKeeper goes on with the same buffer after a failed flush, so later writes, which it confirms, can land behind torn bytes. |
| Exit at the first failed write | Safe, but somebody has to start all members again, and they exit again while the disk is full. |
| Stop the server inside the process, wait for room, and start one from the disk | Chosen. The new server is guarded like any restarted one, so there is no new rule. Meanwhile the member answers as alive, and counts for nobody's floor. |

## Versions that wrap

A version is an int, and ZooKeeper 3.9.6 lets it pass through -1, which as a condition matches everything. We refused that
condition, so a log head stuck there after 2^32 writes: 13 years of 100 ms batches, and under a year at 200 commits a second.
The roster would have stuck after 2^31, since a negative version stood for a missing one.

Deleting the entry and making it anew would keep versions small, but a head has children. So the update from -2 is two writes in one
transaction, which ends at 0, and callers ask `Metastore.versionAfter`. The transaction also checks that it ended at 0. A ZooKeeper
that skips -1 by itself would therefore refuse it, rather than let a writer mistake the version.

## A leader that is slow but alive

With [pairs](pairs.md), the metastore's leader is the one machine left that can make every batch late. ZooKeeper replaces it only after 2 s of silence, so one that stutters stayed for good.

| option | verdict |
| --- | --- |
| A shorter `syncLimit` | No: see above. It would also hold an election for each single pause, which costs more than the pause. |
| The leader times its own timers | Not built. It misses slow links, and cannot tell whether another member would do better. |
| Each member times how long a majority takes to answer a probe | Chosen. That is what a write through it would take. The leader resigns if it was late in 3 of 10 seconds, and a majority of the others say that they were not. |

A leader that resigns has the longest history, and would win the next election. So it sits out for a second. To the others that is a crash and a restart, which needs no new argument for safety.
A slow disk needs nothing: the two followers' acknowledgements are a quorum.

On a local cluster with two workers, the leader was stopped for 500 ms in every 2 s, 15 times. Before, 21 of 380 batches took over 300 ms from close to commit, one or two at every pause.
Now 5 of 379 did: four at the first three pauses, and one at the election, which took 0.4 s. That is one run each, on a busy machine.
