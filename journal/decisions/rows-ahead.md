# Rows ahead of their commit

On 600 machines a reader needed 66 ms from seeing a commit to having printed its rows. Only then did it ask the workers, 256
at a time, each of which read its block back from disk. Then it made 400,000 lines of text, and passed the turn to write from
thread to thread 600 times. `takt bench` showed none of this, since it stopped its clock at the commit.

## Options

| option | verdict |
| --- | --- |
| Each worker pushes its block to each follower as it stores it | Built. |
| A few relays gather the blocks | Not built. They add a hop and a node whose pause delays every block. They would pay only if one loop could not take 600 messages in time, and it can: see below. |
| The rows go up the tree with the receipts | Not built. All output would pass through the committer, on the way to the commit. |
| The follower fetches blocks before the commit, by guessing their names | Not built. It cannot know when a block is made, nor by which twin. |

The push is in the store's `put`, and a pushed block is found by the store's `get`. So the batch's code knows nothing of it, a
twin that trails pushes exactly when it stores, and HTTP polls and publishers needed only to say that they are waiting. The
follower works out the checksum of what came and keeps it under that. No second check is needed, and none can be forgotten.

600 senders in one JVM pushed 2,200 bytes each, ten times a second, over TLS on loopback. The receiving loop took 16 to 19 µs a push
once warm, and 150 µs in its first 3 s, handshakes included. That is 10 ms a batch, while the blocks are fsynced and the receipts climb.

## Figures

`benchmarks/followers 20 4000000 --twin off`, before "Push rows to followers ahead of their commit" and after "End a long poll at
the commit, not at the next look". 32 vCPUs of an AMD EPYC that ran nothing else, Java 25, 15 s measured after 22 s. Three runs each, in
turn, and every digest equal to the plain loop's. Times in ms.

| | before | after |
| --- | --- | --- |
| from the commit being sent until it is seen, median | 9.5, 10.3, 10.1 | 8.8, 8.2, 7.1 |
| from then until `takt bench` has decoded the rows, median | 60, 38, 38 | 0.6, 0.9, 0.7 |
| from the commit being sent until `takt read --follow` has printed them, median | 55, 57, 56 | 19, 22, 20 |
| from the close to the commit, median | 46, 44, 45 | 42, 44, 42 |
| p99 from a record's arrival | 2,062, 205, 219 | 161, 159, 156 |

Before, `takt bench` decoded on one thread after the commit, and in the first run that thread fell behind. So the row of `takt read`
is the fairer one. What is left of it, beyond the commit's way, is probably some 12 MB of text a batch going through a pipe.

## Slow followers, and many

- A lease alone would have let a worker queue seconds of output for each frozen follower. So a follower confirms bytes, and gets
  1 MiB beyond them.
- Reminding 600 workers at once would hold the follower's loop for about 10 ms, in one batch of 17. So they are reminded in turn.
- A push is cheaper for a worker than a fetch, but it comes while the job's copies and receipts are on their way, and a fetch
  comes after the commit. So pushes go out in slices, and end after 8 ms. A later one would cross the follower's fetch and be sent twice.
- A fetch used to wait for a silent holder for 30 ms plus the time of the whole window, in which a block counts as 128 KiB at
  least. With 256 small fetches open, that was 365 ms. It now counts real sizes, and is 55 ms. That alone would have a slow
  reader ask all three holders for its backlog, so a holder that is still delivering other blocks gets up to a second.

**A hundred followers have not been timed on a quiet machine.** On a busy one, the whole cluster of 3 workers had 2 cores and 102
followers shared one (`OTHERS=100 benchmarks/followers 3 20000 --batch 400ms`), before that last rule.

| followers | close to commit, median | its p99 | workers' cores |
| --- | --- | --- | --- |
| 2 | 17 | 65 | 0.22 |
| 102 | 12, 19, 29 | 3,052, 3,441, 4,272 | 0.65, 0.84, 1.03 |
| 102, with 16 pushes a millisecond, which reaches all | 17, 20 | 444, 1,907 | 0.65, 0.65 |

With that rule, one more run gave 27, 4,033 and 1.06, so it is no cure. In both runs whose course was kept, the cluster
stalled for 4 s about 30 s in and was then on time again; in one it changed its leader. The cause is not known. We suspect that the
starved clients connected and read their backlog only then; other programs ran on those cores too. With batches of 100 ms and 50,000
events a second, the 2 cores were full: the median rose from 9 ms to 47, or 74 with 16 pushes, and 70 batches were late. So followers do cost
the workers CPU, and a cluster without any to spare is slowed. Relays on spare workers would end that.

## From the commit to the reader

A follower read the head and then the entry that it names. The entry's name is the next batch's number, so it now asks for both
at once. That is the first row above. A long poll looked every 10 ms, and then asked a quorum twice for what it knew already. It now
watches, and asks none after the commit. That was not timed on a quiet machine.

The rest is ZooKeeper's write. A probe on a busy machine wrote 20 KB every 50 ms: the watch fired after 7 to 11 ms and the read took
1.5 to 4 more, though an fsync took 0.5 ms. Back to back, the same took 2.6 to 4.4 ms and 0.8. So the guess that the disk decides was wrong: it
is a dozen threads that wake with cold caches.

| idea | why not |
| --- | --- |
| `-XX:CompileThresholdScaling=0.02` on the members | One run each: 10.9, 8.7, 8.8 ms against 15.6, 10.7, 8.8 in successive spans of 5 s. It helps for seconds, within the noise. |
| Call ZooKeeper's leader rather than any member | Not tried. It would save two hops, but must not undo the move away from a late link. |
| Send the entry with the watch | Not tried. It saves one round trip to the member, under 1 ms. |
| The committer tells followers of its commit | It learns of it no sooner than a watcher: 0.1 to 2 ms later in the probe. |

## The stall with a hundred followers

The cause was their backlog. Each opened 256 fetches, so 25,000 stood ahead of the job's messages in four workers' loops and read queues. Answers were slow, so
each fetch went to all three holders and then became a search. Two sound workers were declared down, their rebuild waited 5 s behind the same fetches, and
output that nobody had lost was made again.

- A worker now serves readers in turn, 8 blocks at a time. Over four readers share a third of its loop, or an eighth while a job is behind. Workers' own fetches pass them.
- It tells waiting readers so four times a second, and they ask nobody else meanwhile. Without that, a fair queue looks like a frozen worker.
- A reader asks for a remake only once some holder has said that it lacks the block.
- TLS handshakes are computed off the loop.

`OTHERS=100 benchmarks/followers 4 100000`, on 4 cores, three runs in turn, every digest checked:

| | 83cc273 | 30680b6d |
| --- | --- | --- |
| late batches of 150 | 150, 116, 45 | 0, 0, 0 |
| close to commit, p99 | 13,361, 6,664, 1,701 ms | 25, 23, 35 ms |
| workers' cores | 3.2, 3.3, 3.3 | 1.0, 1.0, 1.3 |

Relays were not needed for this. A crowd that wants more than its share of the workers falls behind, and the job does not.
