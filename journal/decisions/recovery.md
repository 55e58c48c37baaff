# Recovery

**Problem.** A lost worker must cost about 2 s and never an answer, and the code that does this runs rarely, so there
should be little of it.

## One procedure

Placement is fixed within an attempt, and every change starts a new one: a loss, a join, a move, a parameter, new
partitions, an upgrade. The alternative was to change placement between groups without stopping. That needs frames,
kept parcels and checkpoints to cope with two layouts at once. We chose the pause, and it is short: planning an attempt
took 16 to 130 ms on 30 machines, and a move made the worst batch 180 to 300 ms late instead of 60.

The committer compares a replay where it would commit. Digests are sums over records, so the kept parcels' share and the
rebuilt share add up to the manifest's on any placement, and a manifest needs one digest for each stage, not one for each of
16,384 key groups.

## Replay in bulk

At first a replay was ordinary batches with fewer key groups active. On 600 machines a batch's round of frames costs 30 to
40 ms whatever its size, so 300 batches could not be replayed in time. Since 3e4caca a stage runs on a *stretch* of up to 64
batches, and one shuffle carries it. The rebuilt groups are routed to lane numbers of their own, so new parcels need no
sifting. Live batches lost all their replay branches. We did not time the two ways against each other on many machines.

On one machine the cost was somewhere else: **half of all CPU during a first recovery went to the optimizing compiler.**
Sampling each thread four times a second showed 8 of 16 cores in C2 for over 2 s. `-XX:+LogCompilation` gave the reason.
Every branch and type that a calm job never meets is compiled as a trap, and a loss springs dozens at once: in Netty, in
the JDK's collections, and in the lanes. Sifting cut each kept parcel into pieces of a few records, which have another
layout, and that alone threw away the inbox's code (827, 636 and 689 ms to compile again).

4 workers on 8 shared cores, 1.5 million events a second, one run each, with 88e7f0b unless noted. CPU is in seconds.

| | first rebuild | C2, in the 3 s after | lanes, in the 6 s before |
| --- | --- | --- | --- |
| as it was | 1.9 s | 6.2 | 7.0 |
| no speculation: `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 1.2 s | 2.4 | 9.7 |
| no C2 for Netty, streams and the protocol's code | 2.3 s | 5.1 | 7.6 |
| kept parcels joined before sifting, parcel readers not inlined (just before 06f3255) | 1.7 s | 3.2 | 7.0 |

Turning speculation off is the best recovery and costs a third more lane time all day, so we took the last row. Not
tried: a drill of the recovery's code on every worker early in a job.

## A takeover does not use it

At first a new leader ran the procedure with nothing to rebuild. A standby's code is cold: on 30 machines the worst batch
was 490 and 872 ms late in two runs, and the goal is none over 400. Since a55c5d2 the new leader asks the committer for
the layout and goes on sending plans. The job's fence stays, which is safe because coordinators commit nothing.

## Partial against full

8 workers on 16 vCPUs, 4 million events a second, 20 million cards; five kills each, in turn, at ee75a64. The machine's
load average was 75 to 85, and the answers of these two runs were not checked.

| | catch-up, median and worst | worst latency | a rebuild | steady p99 | workers' memory |
| --- | --- | --- | --- | --- | --- |
| kept parcels, partial rebuild | 4.1 s, 8.7 s | 2.1 s | 64 to 108 of 512 key groups, 1.0 to 1.5 s | 325 ms | 11.2 GB |
| `--full-recovery` | 4.9 s, 11.6 s | 4.5 s | all 512, 2.8 to 4.1 s | 346 ms | 8.7 GB |

Catch-up there includes single late batches from the moves that followed. At half the size and f7fb87f, ten kills had
medians of 1.7 and 2.7 s. Partial rebuild costs no latency that we could see, and about 50 bytes of memory for each event
since the checkpoint. It gains less than the eightfold that its share of the work suggests: the busiest worker has more
than an eighth, kept parcels must be sifted and sent, and the code is cold. We kept it as the default, since on 96 workers
a loss rebuilt 22 key groups in about 1 s, and one that grew to 935 took 16 s.

## Repeated faults starved the checkpoint

Every single fault looked fine. With one every 20 s, catch-up grew from 2 s to over 30. A checkpoint was spread over up to
22 s, each loss, join and move abandoned it, and none ever counted. The simulator's state is too small to show this.

| change | kill: worst of 10 | freeze: worst of 10 |
| --- | --- | --- |
| before | over 33 s, and growing | the same |
| 299a78c: an overdue checkpoint goes before joins and moves, and an attempt's first is quick | 4.8 s | 6.8 s |
| c237364: a returning worker takes groups from one partner at a time | 2.7 s | 5.1 s |
| f7fb87f: no checkpoint is ordered during a backlog, unless long overdue | 4.4 and 6.0 s | 6.2 s |

These are single runs on different VMs. Each step was a special case around one cause, and none helped against repeated
losses, which cannot be made to wait.

**Since c866d42 a checkpoint outlasts its attempt,** and those rules are gone. The state after a committed batch is the
same in every attempt, so a chunk of it is good whoever made it. What had to be settled:

- *A rebuilt group* starts its savers before the replay, and copy-on-write catches the batch as the replay passes it.
- *A moved group* is saved before it leaves, since its taker never had that state.
- *The coordinator* goes on only if every group that is not rebuilt is held once and saved once. Else it starts afresh.
- *Trimming* spares a past attempt's chunks up to its last committed batch. Those of a checkpoint that is abandoned
  after all stay until the floor passes them.
- A chunk that had three copies before the loss may have two when the checkpoint counts. Repair makes the third, as it
  would have a moment after the count.

Writing used to pause for up to 10 s while the job was behind, and then went on at its full pace. On a saturated machine
a checkpoint took 25 s that way, and a loss replayed 45 s of input. It now slows to a pace that would take 40 s. On 600
machines a delta was written in 0.4 s on all at once, because its pace came from the size of the whole state; it now comes
from the last delta's.

A fixed `--checkpoint 30s` once cost 12 s of catch-up. The setting is now the longest time, and a paced job goes sooner
when a replay would take 4 s. Two kills just before a checkpoint then took 6.6 and 5.0 s (075aa74, load average 90).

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

With fewer messages ([shuffle-routing.md](shuffle-routing.md)), bulk replay and lasting checkpoints, 600 such machines
caught up in 2.0 s after a kill and 2.4 s after ten (bbe7081, one fault each). Freezing the worker with the hottest
merchant took 15.9 s: that group is one core's work, and 162 batches of it took 5.2 s. We then cut the replay budget
from 2 s to 1.25 s, and gave a hot group to the lane whose own groups cost least.

## A loss soon after a move

Kept parcels do not say which key group made them, so a worker's output can be reused only as a whole. After a move, the
giver's kept run overlaps the taker's groups. If either is lost before the next checkpoint counts, the set to rebuild
grows to all who traded groups with it, and to all who traded with those. One move off busy lanes made that 935 groups on
96 workers. Four ways out:

- Tag each shuffled record with the group that made it, and keep digests by group. That costs a byte a record, and does
  not work for aggregates that combine across groups.
- Replay a moved group as a *shadow* on another lane, up to the move, with its output muted wherever a kept run has it.
  The set then never grows. But muted work has no digest to be checked against, and needs a lane to itself.
- Drop duplicates by origin. The digests would no longer add up.
- **Let each worker trade with one partner between checkpoints.** The set is two workers' groups at most.

Only the last was built (c866d42); it is 40 lines. Its price is that one move can at best halve a slow worker's load. A
leaving worker still gives to all, since one partner's load would double.

## A worker that comes back cold

A new JVM took its groups in steps that doubled its load, and each step made batches 400 to 825 ms late, for up to 12 s.
On 600 machines every attempt cost a second. The worker now runs committed input through a throwaway lane for 3 s first,
with checkpoints and moves, and rests half the time so that the compiler gets the core. What was left was the pause
itself. On 8 busy workers at 4 million events a second, one run each:

| state that a lane takes in one attempt | the taker's pause | worst latency after each return |
| --- | --- | --- |
| 24 MB (88e7f0b) | 160 to 320 ms, seen on 4 workers | 620 to 750 ms |
| 7 MB (06f3255) | 30 to 120 ms | 435 to 640 ms, or none late |

So a small cluster moves little at a time, and lets the worker join before it takes anything. A large one does both in
one attempt. Copying state ahead of the move would end the pause, and is not built. Nor is a rest from moves just
after a rebuild: the one kill in ten that missed 2 s was late by a move 2.4 s after its rebuild.

## When a move is worth its pause

On 600 machines every catch-up was followed by single late batches, and a catch-up counts until the last of them. The
balancer had grown four timers, each from one failure: a pause that doubled, 30 s for paced jobs, 60 s between refills, and
6 s after a rebuild. None knew what a pause costs. In the drill a return to 600 made batches 533 and 491 ms late from close
to commit, and 240 ms of that is the coordinator's own stop and answer for each worker.

`Pauses` replaced them with the rule for renting or buying. The room for a pause comes from a peak of recent delays that
decays in about 6 s, which does what the rest after a rebuild did. A pause that proved long is believed at once. The prices,
3 and 100, are judgement and were not tuned. "Never late" would keep a returned worker out of a large cluster for good, so
lateness has a price and the wait has a limit.

- **A worker that waits must be told to stop.** It still ran its old attempt, and would have asked its peers and
  reported them five times a second for as long as it waited.
- **A lane that is 85% busy does not wait.** At first it did, and a slow worker kept its load for over 11 s, with the job just on
  time. Such a job could not catch up from a fault in 10 s anyway.
- **Returns after a cut were late because of links.** A dial takes up to 1.5 s to notice that its path has healed, and a worker
  is back once the coordinator and one peer reach it. In 10 of 12 returns its attempt began with links still closed, for up to
  0.6 s more. It now waits 2 s.

16769ce and bcbea6f in turn, three times, on a machine whose load average was 49 to 106. Every digest was checked.

    takt bench --workers 6 --cores 1 --rate 1000000 --fault kill-worker,freeze-worker --times 2

| | before | after |
| --- | --- | --- |
| attempts without a loss, in each run | 13, 12, 13 | 4, 4, 6 |
| worst latency after a return | 412, 410, 392 ms | 365, 314, 240 ms |
| worst catch-up from a fault | 3.0, 3.2, 3.2 s | 3.4, 3.4, 1.8 s |
| the drill on 600, worst close to commit after each of two returns | 533, 491 ms | 139, 140 ms |

The second fault of a run now often finds the last one's worker without its share, which may be why two runs were slower. An
earlier run of the new rule, at a load of 130 and before the wait for links, had a batch of 537 ms after a return. With
`benchmarks/cut-off` at 100,000 events a second, 11 of 12 returns made a batch late before and none of 8 after, but the first
run had only 6 cores.

**A cheap move was not built.** The plan: send the next layout ahead for a batch B, let workers switch by themselves when B
is committed, and have the coordinator raise the fence and start only the committer and the two parties. It needs a fence
that is used before it is stored, and each worker would still set an attempt up in cold code.

## A checkpoint's life

The policy ordered a checkpoint when the busiest lanes had done 1.25 s of work. It forgot that the old one is needed until
the new one counts, three quarters of that time later, and that a replay is up to twice as slow as live work. So 160 batches
of the hottest merchant could be due on 600 machines. The budget is now 1 s of work for the whole time, with a floor of
87 batches of 100 ms, which is 1.4 s at the 16 ms a batch that we measured.

A slice that met one slow batch also paid the whole of the slow pace, about a second for a full chunk, though the job was on
time again 50 ms later. It now waits only while the job is behind.

Checkpoints of the hot lanes alone were not built. A replay is checked by sums over all rebuilt groups, so they must start
from one batch. And where most keys are touched once between checkpoints, deltas write the same bytes a second at any gap.

## A checkpoint has a deadline

Outlasting attempts was not enough. Each loss made the rebuilt groups write their part anew at the full, slow pace, and only after the
replay; a job that was behind slowed that to 40 s. So losses every 5 s never let a checkpoint end, and each replay was longer than the last.
In overload a slice got 12 ms of a lane for each wait behind its batches.

Now giving way ends 8 s after the planned end, or at the second loss. An overdue slice runs for as long as it waited, and a replay
writes as soon as it has passed the checkpoint's batch. The fraud job on 5 workers and 4 cores, for 75 s, one run for each figure, on a machine whose
load average reached 90. The table has the longest time without a new checkpoint:

| | a kill every 5 s, at 250,000 events a second | overload, at 12 million |
| --- | --- | --- |
| 0dc1a56 | 72 s, until the run ended | 36 s |
| the deadline alone | 50 s | 16 s |
| also the second loss, and writing in a replay | 31 s, 19 s | 14 s |

I expected the deadline alone to do. But by then a rebuild took 3.5 of the 5 s, and the rebuilt half of the state could not be written in the rest.
That cluster is still at its limit: three workers compute while two JVMs start on the same cores.

## Failure detection

Nothing sends heartbeats between workers. A worker that waits for a frame asks for it, and silence on every path is the
signal. A frozen worker was marked down after 1.6 s on 30 machines. The coordinator then took 0.7 s to confirm what the
peers had already found; it now takes 0.4 s in that case. Up to 24 workers, a peer reports its first unanswered ask, so
the two waits overlap. Larger clusters keep them apart: a long pause is as much likelier as there are more workers, and a
false eviction costs more than the 0.4 s. Rounds are counted, not time, so that a node's own pause blames
nobody.

At a cold start on 600 machines, workers that the compiler had saturated were evicted. Patience that grows after a wrong
eviction comes too late for that. So until the job is first on time, and for a minute at most, it is one step higher for every
24 workers. This has run only in the simulator.

## Wrong guesses

- **The first balancer made things worse.** It acted on each second's measured lane times, which are mostly noise from
  the compiler and from neighbours. It started 16 attempts in 50 s, and since each abandoned a checkpoint, none counted.
  It now wants the same lane to stay the busiest, and waits twice as long after each move.
- **We expected the network to be the tail on one-core machines. It was the compiler.** C2 took 18 s of the only core,
  more than the event loop and the lane together. With its threads at a lower priority, a cold job on 30 machines was on
  schedule after 8 s instead of 18, with a worst batch of 1.8 s instead of 4.2 (one run each).
- **We thought that a slow replay meant too much work.** Timed by stretch, the lanes had the cores for half of their time.
  The compiler had the rest.
- **An attempt that had just rebuilt looked stuck,** since it had committed nothing, and was ended at once to take in
  another worker. The calm second now counts from the rebuild's end.

## Old and new in turn

Full size on 16 cores of an idle machine, Java 25: three runs of each commit in turn, each with two kills and two freezes.
The digests were not checked. Catch-up in seconds:

| | kills | freezes | returns that made a batch late |
| --- | --- | --- | --- |
| a06466b | 2.9, 1.3, 3.8, 2.1, 3.8, 1.9 | 4.4, 7.5, 7.9, 3.4, 7.6, 2.5 | 6 of 12 |
| d47942f | 1.4, 0.7, 1.6, 0.8, 1.8, 0.9 | 2.9, 1.7, 2.1, 1.8, 1.7, 2.2 | none of 12 |

At 165d8b7 the worst of ten kills was 3.4 s: it had caught up in 1.1 s, and a move 2.4 s after the rebuild made one batch
late. Since 9599f80 no move is made for 6 s after a rebuild. On a busy machine that only puts the late batch off.
