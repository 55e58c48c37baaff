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

PARTIALFULL

## The gap that is left

Kept parcels do not say which key group made them, so a lane's output can be reused only as a whole. After a move, the
giver's kept run overlaps the taker's groups. If either is lost before the next checkpoint counts, the set to rebuild
grows, often to everything. The checkpoint policy keeps even that inside 10 s, but not inside 2 s. Two ways out were
designed and not built:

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
