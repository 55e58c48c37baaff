# Shuffle routing

**Problem.** Every batch needs every worker, twice. On 600 one-core machines the number of messages, and the slowest link,
decide the latency.

## What was known first

A program with no job logic sent one batch's traffic on 600 VMs. Times run from a batch's close to its commit.

| 25 x 24 grid | p50 | p99 | batches over 300 ms |
| --- | --- | --- | --- |
| plain, two runs | 33 ms | 559 and 203 ms | 17 of 810 |
| asking through a third worker after 25 ms, two runs | 33 and 38 ms | 124 and 114 ms | none of 810 |

A message cost about 100 µs, so direct delivery among 600 would take more than each worker's core. Single links stalled
for 100 to 600 ms, several times a minute. Asking without backing off took 20 to 80% of a core. In a grid of three
dimensions, some of the new links never opened. On 36 VMs, direct delivery took 12 to 14 ms and a 6 x 6 grid 9 ms.

## The first design, and what 600 machines made of it

Rows and then columns, 47 frames a worker, and an ask after 25 ms if at most a quarter of the frames were missing.

| | close to commit, p50 and p99 |
| --- | --- |
| 30 one-core VMs, 200,000 events a second | 32 and 86 ms |
| 96 one-core VMs, 4 million a second | 43 and 127 ms |
| the same 96, the bare program with detours | 28 and 91 ms |

On 600 VMs (a06466b) the lanes took 2% of a core and messages 40%, four times what we had assumed. About five machines were
2 to 2.5 times slower than the rest, so messages alone saturated them, and a cold start took 90 s to catch up. The bare
program on those machines:

| grid | CPU, median and most | p50 and p99 |
| --- | --- | --- |
| 25 x 24 | 36% and 67% | fell 3 s behind |
| 10 x 10 x 6 | 15% and 31% | 34 and 153 ms |
| 5 x 5 x 6 x 4 | 12% and 34% | 32 and 145 ms |

## The options, simulated

`sim/run --drill calm,stalls,backlog 1` at e55cc25, which still has every variant: 600 workers, 400 µs a message, 2 ms of
work a batch, and six machines 2.5 times slower. Stalls come twice a second, some thirty times as often as measured, and
take a quarter of one machine's links. One run each. Times are from close to commit.

| | environment | messages a batch | CPU, median and most | calm p50 | stalls: p50, p99, worst | 4 s of backlog |
| --- | --- | --- | --- | --- | --- | --- |
| 25 x 24 | `TAKT_LINE=99` | 75,100 | 31% and 99% | 20 s behind after a minute | | |
| 5 x 5 x 24 | `TAKT_LINE=24` | 41,400 | 30% and 82% | 79 ms | 86, 242, 280 ms | 15.5 s |
| 5 x 5 x 4 x 6 | `TAKT_MERGE=0` | 23,200 | 18% and 52% | 50 ms | 53, 192, 212 ms | 4.7 s |
| **the same, a backlog's frames share packets** | | 23,200 | 18% and 52% | 50 ms | 52, 149, 159 ms | **2.1 s** |
| the same, always by two paths | `TAKT_TWO_PATHS=1` | 63,100 | 43% and 100% | 257 ms | 258, 321, 359 ms | 19.8 s |

A second path costs two more messages, so it triples what is scarce. It kept up at all only because it was always behind,
and so shared packets.

Before the real run we had simulated 100 µs a message and no slow machine, on working copies. There a cube of 9 x 9 x 8
had 33,500 messages a batch and 15% CPU, four hops 23,900 and 14%, and the square 61,600 and 20%. All three had a calm p50
of 29 or 30 ms, and more hops had a worse tail under stalls. We would have kept the square. **The slowest machine decides,
not the median one.** The cube was never committed: its 5,800 links are not the block store's, and opening them made the
start 3.4 to 3.8 s late.

On 600 VMs at bbe7081, with four hops, the median machine's CPU was 22%.

## What we kept

- **One code path.** Direct delivery is a grid of one row, used up to 24 workers. That limit is a guess from the 36-VM
  figures.
- **A line of over 8 is crossed in two hops.** The links stay those of the square grid, which the block store uses too, so a
  detour still has 23 third workers to choose from. Each hop forwards all bytes again. At 96 simulated workers with one
  slow machine and 15 ms of work a batch, a backlog took 7 s with four hops and 17 to 38 s with two. Not measured: where
  bytes come to cost more than the messages that are saved, as they may on large machines.
- **A hole is covered from the side that receives.** At first its row covered for it, and sent down the column in its
  place. The one worker in the last row of 577 would then have sent 576 frames a shuffle. Now the senders address the
  nearest worker that can take the parcels on, and a loss at 600 opens four new links.
- **A backlog's frames wait for each other** until the worker's lanes are idle. The connection already put all that one turn
  of the loop sent into one packet, so no new message was needed. Waiting 25 ms at most broke the convoys up on slow
  machines (3.4 s, against 2.5 with no limit). Twelve batches in flight gave 1.8 s, and 24 no more. The first try was worse
  than none: held frames counted as sent, so peers that asked got them, and both ways from then on.
- **No acknowledgements.** They would double the messages. So the receiver asks, and the sender keeps frames until the commit.
- **Two paths only on evidence.** After a frame was really missed, small frames go both ways for a second, and until
  something comes directly. With 70 dead links, a detour that lapsed each second would delay nearly every batch.
- **Links open early, one every 250 ms.** They used to open when a job started: 14,000 at once, and with them all the
  detours. In the simulator that made the start 4 s late and evicted a sound worker. Hosts now keep their order of arrival,
  since a new name in the middle of a sorted list moved everyone to new neighbours.

## When to ask

The test of stalled links on 36 workers passed, but at 600 with 100 µs a message stalls gave a p50 of 156 ms and a worst of
671 (with the balancer's moves among them). A stall makes its worker late, so its next frames are asked for before they
exist. By the time they are sent, into the same stalled links, the pauses have doubled. Each hop added to that.

| tried | what happened |
| --- | --- |
| Count from the last frame that came, and ask back along the way that a peer's ask took | worst 284 ms |
| Choose a third worker whose frame has just come directly | no gain that we could see: 383 and 264 ms |
| The same with four hops | Worst 530 ms at 144 workers. With three senders a hop all three can be stalled, and "most are missing" kept the worker from asking for 200 ms. |
| Ask for any four, but only 20 ms after the time at which that sender's frames usually come | worst 195 ms at 600, and a worker that is merely slow is never asked |

An ask also says when it was made, since one that waited in a slow machine's queue used to look like proof of a loss.

## Other late links

| | |
| --- | --- |
| receipts and carries | are frames, and get the same detours |
| news | is asked for after 200 ms; workers may run twelve batches without it |
| a batch's output | needs one of two other holders. With both links stalled it took up to 430 ms, so it now asks every 60 ms at first, and two tries of three take a detour. |
| a reader | asks the next holder after 30 ms. At 600 it fetches 600 blocks a batch, which is more than one slow core can do. |
| the committer's link to the metastore | and a reader's: [the session moves to another member](metastore.md#late-links-and-members) |
