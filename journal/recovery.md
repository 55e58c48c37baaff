# Recovery

**Problem.** A lost worker must cost about 2 s and never an answer, and the code that does this runs rarely, so there
should be little of it.

## One procedure

Placement is fixed within an attempt, and every change starts a new one: a loss, a join, a move, a parameter, new
partitions, an upgrade. The alternative was to change placement between groups without stopping. That needs frames,
kept parcels and checkpoints to cope with two layouts at once. We chose the pause, and it is short: planning an attempt
took 16 to 130 ms on 30 machines, and a move made the worst batch 180 to 300 ms late instead of 60.

A replay is ordinary batches with fewer key groups active. It uses the same frames, routes and receipts, and the
committer compares where it would commit. Digests are sums over records, so the kept parcels' share and the rebuilt
share add up to the manifest's on any placement, and a manifest needs one digest for each stage, not one for each of
16,384 key groups.

## A takeover does not use it

At first a new leader ran the procedure with nothing to rebuild. A standby's code is cold: on 30 machines the worst batch
was 490 and 872 ms late in two runs, and the goal is none over 400. Since a55c5d2 the new leader asks the committer for
the layout and goes on sending plans. The job's fence stays, which is safe because coordinators commit nothing.

## Partial against full

8 workers on an 8-core VM, 2 million events a second, 10 million cards; ten kills each, at f7fb87f.

| | catch-up, median and worst | a rebuild | steady p99 |
| --- | --- | --- | --- |
| kept parcels, partial rebuild (two runs) | 1.7 s, 6.0 s | about 35 of 256 key groups, 0.5 to 2.3 s | 306 and 322 ms |
| `--full-recovery` | 2.7 s, 6.4 s | all 256, 1.2 to 5.3 s | 311 ms |

The rebuild times are from runs on the two commits before. "Steady" includes the moves back to a cold worker. Partial
rebuild costs no latency that we could see, and about 50 bytes of memory for each event since the checkpoint. It gains
less than the eightfold that its share of the work suggests: sifting unpacks and packs every kept parcel of the lost
lanes, and the code is cold. We kept it as the default, since on 96 workers a loss rebuilt 22 key groups in about 1 s,
and one that grew to 935 took 16 s.

## Repeated faults starved the checkpoint

Every single fault looked fine. With one every 20 s, catch-up grew from 2 s to over 30. A checkpoint was spread over up to
22 s, each loss, join and move abandoned it, and none ever counted. The simulator's state is too small to show this.

| change | kill: worst of 10 | freeze: worst of 10 |
| --- | --- | --- |
| before | over 33 s, and growing | the same |
| 299a78c: an overdue checkpoint goes before joins and moves, and an attempt's first is quick | 4.8 s | 6.8 s |
| c237364: a returning worker takes groups from one partner at a time | 2.7 s | 5.1 s |
| f7fb87f: no checkpoint is ordered during a backlog, unless long overdue | 4.4 and 6.0 s | 6.2 s |

The last step was for one-core machines, and may have cost the worst case here. These are single runs on different VMs.

## One-core machines have little room

96 workers at 4 million events a second, one fault of each kind in a run. Catch-up in seconds:

| commit | kill | freeze | cut off | ten at once | what we saw |
| --- | --- | --- | --- | --- | --- |
| 34a161b | 7.3 | 4.7 | 8.6 | 30.9 | Late again 5 s after a fault, when repair began at 40 MB/s. |
| fdd3627: repair gives way | 3.5 | 13.0 | 5.9 | 12.0 | Slow batches made checkpoints due, which made batches slow. |
| f7fb87f: checkpoints wait | 12.9 | 8.0 | 5.3 | 16.8 | The quick checkpoint after catching up made the job late again. |
| c40c95d: their writes give way | | | | 17.4 | The job was still 4 s behind from its cold start at the kill. A move 17 s earlier made that a rebuild of 935 groups, from a checkpoint 48 s old, and the job was late for another 53 s, through the next two faults. |

None of these steps is shown to help beyond the noise, but the first. Lanes were under 10% busy in steady state. The core
goes to the event loop, the tunnel, the compiler and the page cache, whose first touch of memory is slow on these VMs.
Next we would profile the slowest worker during a catch-up, replay many batches in one frame, write blocks past the page
cache, and keep a checkpoint going across attempts.

## The gap that is left

Kept parcels do not say which key group made them, so a lane's output can be reused only as a whole. After a move, the
giver's kept run overlaps the taker's groups. If either is lost before the next checkpoint counts, the set to rebuild
grows to all who traded groups with it. Refilling in pairs keeps that to two workers, but a move off a busy lane has
many parties. Two ways out were designed and not built:

- Tag each shuffled record with the group that made it, and keep digests by group. That costs a byte a record, and does
  not work for aggregates that combine across groups.
- Store the handed-over state as a checkpoint of those groups, and replay each group from its own starting point. The
  giver's loss then needs a shadow copy of each moved group, up to the move.

Dropping duplicates by origin is the easy way, and we rejected it because the digests would no longer add up.

## Failure detection

Nothing sends heartbeats between workers. A worker that waits for a frame asks for it, and silence on every path is the
signal. A frozen worker was marked down after 1.6 s on 30 machines. The coordinator then took 0.7 s to confirm what the
peers had already found; it now takes 0.4 s in that case. Rounds are counted, not time, so that a node's own pause blames
nobody.

## Wrong guesses

- **The first balancer made things worse.** It acted on each second's measured lane times, which are mostly noise from
  the compiler and from neighbours. It started 16 attempts in 50 s, and since each abandons a checkpoint, none counted.
  It now wants the same lane to stay the busiest, and waits twice as long after each move.
- **We expected the network to be the tail on one-core machines. It was the compiler.** C2 took 18 s of the only core,
  more than the event loop and the lane together. With its threads at a lower priority, a cold job on 30 machines was on
  schedule after 8 s instead of 18, with a worst batch of 1.8 s instead of 4.2 (one run each).
