# The simulator, and what it found

## The problem

A recovery takes milliseconds, and has to be right whatever strikes in the middle of it. A test on
real processes meets a handful of such moments a minute and cannot repeat one. So the protocol gets
its clock, threads, network, disk and metastore through `World`, and the simulator supplies all five
from a seed. All figures here are from a 32-core machine that others were loading heavily.

## Choices

**A strand's task runs in one piece.** Giving each disk call its own moment would need real threads,
or a log of future effects to roll back at a crash. With the second, the loop could see an index entry
before its simulated fsync, and the checker would blame the product. Instead a task's time delays only
what it hands back, and a power loss can be armed to fall before the nth write of any task. Neither
alternative was built.

**Checkers sit on the metastore's writes,** not only behind a reader. A wrong commit fails at the
instant it is applied, with its fence in hand, and retention cannot hide it.

**Buffers are counted, never pooled, and filled with junk.** That is a counter and a fill for each
buffer. Stack traces are taken only when a seed is run again with a log.

**Each seed takes a random subset of the faults.** With all of them always on, a job hardly commits.

## A wrong guess: healing everything

The first storms healed every fault and then demanded progress. They passed 2,997 of 3,000 seeds on an
engine that had never run, with one product bug among the failures, and JaCoCo showed 95% of the lines
of `engine` and `store` covered by 500 seeds. That looked like the end. Aiming faults at recoveries
found nothing more in 3,000 seeds. Leaving one node faulty for good, and letting messages overtake each
other, failed 27 of the next 600. Most real bugs were not wrong answers but waits without end, which
healing had cut short.

## Bugs

| | found by | cause | fix |
| --- | --- | --- | --- |
| 1 | a stop that never ended | A worker that had been left out kept unfinished puts for batches that others committed. The store trimmed them silently, and every checkpoint waited for them. | Only durable puts outlive an attempt. |
| 2 | no catch-up | The answer to an earlier process's time question reached its successor. The round trip was negative, the sample won, and the clock was minutes off. | Questions carry their asker. |
| 3 | the same seed's log | A late heartbeat of a dead process could shut the live one out for 5 s. | A process is ignored only while its replacement is heard. |
| 4 | a deaf worker | Routine heartbeats counted as answers to pings, so a worker that could send but not receive was never evicted. | Heartbeats echo the ping's number. |
| 5 | a deaf or mute leader | A leader that was cut off from the workers in its first 6 s marked them all down and kept the lease. | The lease says how many it reaches; a standby that hears far more takes over. |
| 6 | the soak | The leader's last renewal erased the standby's note that its port was closed. Takeovers took 0.3 or 2.2 s by chance. | The note holds for the epoch. |
| 7 | a worker cut off from its peers | If it had no part in the attempt nobody missed it, and no checkpoint got all its copies. | Workers report holders that answer no put. |
| 8 | no catch-up | Losing a worker made an upgrade or resume wait 3 s, as if the cluster were starting. One that could not fetch the jar made it wait 20 s. | Wait only while workers arrive, and start once most have loaded. |
| 9 | a worker cut off from its peers | The wrong one was evicted: two workers accused only each other; the direct path was tried only by chance; and moves restarted the attempt before the reports were in. The right one came back after each quarantine. | Ask two witnesses, ask directly in turn, remember the last case, move nothing while stuck, and readmit by a ping through a peer. |
| 10 | a job with a stream that skips a stage | Parcels of a half-replayed batch survived the undo and were sent again. The job failed as "not deterministic", or a worker crashed. | The undo drops all held parcels. |
| 11 | one seed in 12,000 | **A holder served the wrong block.** A checkpoint chunk ends in its own CRC-32C, so every chunk had the same CRC-32C, and the store's check compared only sizes. A segment was cut short while open and later blocks shifted. The runtime happened to notice the keys. | The store uses the IEEE polynomial. |
| 12 | the stalled-links test | Detours were drawn at random while pauses doubled. With two of four ways stalled, the worst latency in 6 runs on 36 workers was 498 ms. | Ways are taken in turn: 236 ms in 16 runs. |
| 13 | seed 12,284 at f003c1a | A hung disk was given 5 s while an upgrade waited for its copies, which left too little of the 10 s. | 2.5 s. |
| 14 | a seed that a later change had reshuffled | A worker that was cut off from its peers as a job started was found only after three timeouts, 6.8 s in all. | A worker that finds no copy of a block is pinged through its peers. |
| 15 | the soak | A standby that had found the leader's port closed still waited for up to two ticks of the lease, so a takeover took 200 to 550 ms by chance. | It bids at once if the link broke and was then refused: 150 ms in 11 rounds of 12. |
| 16 | seed 16,716 at c237364, before it was rebased | Eight workers came back just after one partition had evicted them, which made the coordinator eight times as patient. A worker that was cut off from its peers was then given 9.6 s. | Patience adds to that wait and no longer multiplies it: 4 s at most. |
| 17 | seed 8,435 at c237364, before it was rebased | News never took a detour. Behind a dead link it came only when asked for, every 200 ms, so a job of 50 batches a second could run at 60. | After an ask, news goes both ways for 10 s. |
| 18 | seed 27,961 at c237364, before it was rebased | While the metastore was down, a loss could not be stored and the accusations went on. Each round doubled the quarantine, of one of only two workers, and nothing could be committed. | Accusations by or of a lost worker are ignored. No quarantine holds while too few are up to store a block. |
| 19 | seed 26,382 at c237364, before it was rebased | After a power loss, jobs waited 3 s for a worker that had started and been lost again. One then had 55 overdue bursts between long pauses, and each leap waits for a commit, about 90 ms on those slow machines. | Such a worker is not waited for, which saves 0.8 s. See also 23. |
| 20 | seed 94,932 at f7fb87f | A leader went mute while one of two workers was down. Nothing was committed, so it sent no plan that could go unanswered, and kept the lease. | While a needed worker does not echo, the leader pings the other too. |
| 21 | seed 77,489 at f7fb87f | A worker's first 24 questions for the time were lost, and the next was 30 s away. It stamped a batch by its machine's clock, two hours ahead. | It asks until it is answered, and takes no part in a job before. |
| 22 | seeds 20,203 and 61,310 at 86feca2 | A worker was kept out for 4 s for its disk, while the recovery waited for its blocks. The attempt then ran on two workers with a dead link between them. Detours went only through workers of the attempt, so one was evicted though a third was up, and waited for in turn. | Any worker carries a detour; with that alone both seeds pass at 86feca2. A quarantine also ends when a block is missed. |
| 23 | seed 26,382 at 86feca2 | 55 overdue bursts between long pauses, after 3 s of waiting for a worker. We had blamed the write of each leap, but that takes 3 ms. The leap was decided from the burst's receipt, so the whole pipeline drained each time. | The first shuffle finds the next batch with input, and the committer announces the leap at once: 48 ms a burst on slow cores, not 85. Jobs with timers still take each leap in turn. Later changes gave the seed another storm, so only `SchedulingTest`'s test of bursts holds this now. |
| 24 | the drill at 600 | A job's start evicted a sound worker, stalls added up over the hops, a short last row sent hundreds of frames, and each move of a few key groups made a batch late. | See shuffle-routing.md and recovery.md. |
| 25 | seed 203,947 at 2b3ab89, which 100,000 others had not shown | A refit with batches of seconds came back from one worker to three. Each empty lane took half of one other's groups, so it was moved six times, and each move threw away all but one batch. | A job that is not on a schedule is evened out by weight in one move. |

Bug 11 is the only one that could have given a wrong answer.

## Tests that were wrong

Each was replaced after it failed. The third was reviewed at the time, and the others later; see below.

| the test | why it was wrong | now |
| --- | --- | --- |
| A live job's reader had to be level with the log at one instant. | The log never stands still. | It must be within a second of the schedule, and level once the job is stopped. |
| Groups of one at 20 ms, or at 100 ms on a slow network. | The round trip to the coordinator exceeds the interval with no fault at all. | They are drawn only with intervals that allow them. |
| A job with timers began with a hundred overdue bursts. | That backlog is real work that no fault caused. | At most eight. |
| A task priced during a 263-fold slowdown ran for a minute after it. | The fault outlived its end. | A step took 2 s at most; since replaced again. |
| Disks were wiped before the leader had noticed a dead worker. | That is more losses than the copies allow. | The dead must be marked down and their copies made again first. |
| The checkpoint audit kept its first roster. | It never asked workers that came up later. | It follows the roster. |
| Threads were counted against a guess of the store's own. | The guess was wrong. | Any thread started after a node's first task counts. |
| Threads were counted from a process's first task. | A message can arrive before the node is built, and the store's own four then counted: 3 seeds in 100,800. | They count from the end of the task that builds the node. |
| A takeover was recognised by a higher fence. | A new leader now adopts the running attempt. | By the epoch and the new leader's plans, in a run that outlasts the old ones. |

The commit with the third, 6233662, did more than it said. It reshuffled every seed, gave the job with
timers 500 ms batches on slow machines, drew groups of one there only from 500 ms, halved the longest
refit and made clusters of 7 to 20 rarer. The reshuffle hid bug 14, which the review found by running
the old generator. Before changing what seeds mean, explain every seed that fails.

The first full soak passed although its heap grew from 14 to 30 MB: the simulated metastore's watches
held every killed worker, and the test compared the last third with the middle one. The leak is fixed,
and the last third is now held to the first half.

At f7fb87f, 14 of 100,800 seeds failed: eight did not catch up in time, two crashed a coordinator, one stamped a
batch with a worker's own clock, and three were the harness counting threads. At 86feca2 three failed: bugs 22 and 23.

## The review of those replacements

By someone who wrote none of them, from the history of each. The first, the fifth and the first form of the seventh were
replaced before they were committed, so there the new test was held to the promise, and not to the old code.

| the replacement | as strict? | done |
| --- | --- | --- |
| a live job's reader | Yes. Every job is then stopped, and its reader must have all of it. | |
| groups of one | No. Only the demand to keep up was wrong, but those runs' answers went unchecked too. (They are drawn from 20 ms on a quick network, and never held to the 10 s.) | A test runs them on a slow network through a kill and a frozen leader. |
| a step takes 2 s at most | No. It also shortened steps while the fault lasted, so no lane was ever busy for longer. And it failed again; see below. | The cap is gone, and a test keeps a lane busy for 30 s. |
| wiping disks | Yes. But the same disk could be drawn twice, so that one more copy was left than the docs said. | Distinct disks. |
| the audit's roster, and both counts of threads | Yes. | |
| a takeover, in `RecoveryTest` | Yes. The run goes on well past the old leader's plans. | |
| a takeover, in the soak | No. The first round's 258 ms, most of it a cluster still starting, was the yardstick; steps were 50 ms; and an empty list of jobs counted as planned. The 10 ms that depend on what is stored could have grown twentyfold. | Steps of 1 ms, the job must be planned, the first round is left out, and the time after the election is held flat by itself. With a metastore made to slow down over the run, it fails: 12.6 to 19.0 ms. |

**The 2 s cap was wrong a second time.** It applied to each read, and a replay now reads many batches in one task. In seeds
603 and 1,455, just before e55cc25, an overload outlasted the storm by 20 and 35 s. A slowdown or overload now knows when it ends,
and a task pays for it until then and no longer. That changes the storms that follow, so a seed that passes afterwards proves
nothing. A second reader kept the old harness, ended only the overload's price with the storm, and saw those two and seeds 935
and 1,146 pass. Over 1,500 seeds on each side, the mean catch-up after such faults was 384 ms before and 366 after.

## Hundreds of workers

The storms give messages no cost, so they could not show what limits a large cluster. A drill gives each process one core
for its loop and strands, and charges each packet at both ends. The first guess of 100 µs a message with equal machines
showed a healthy cluster, where 600 real ones barely kept up. With 400 µs and one machine in a hundred 2.5 times slower, the
old routing fails in the simulator as it did there. How long a new link takes, and that one in 200 never opens in a crowd, are
guesses from two real runs. [A later model](../measurements/simulator-costs.md) also charges for bytes and records.

**Ten at once can be too many.** One drill never caught up: the ten workers that froze held all three copies of a checkpoint
chunk, and the job waited and named the block. That is within the promise, and not rare. At 600 workers checkpoints lie on
15,167 different triples and output on 9,191, so ten random workers hold all copies of some chunk 4.6% of the time, and of
some output 3.1% (20,000 draws). Four triples for each home would make that about 0.7%, but most of a lost worker's key groups
would then be fetched over new links. [Shared triples](block-store.md#few-triples) later did it without that price.

## Three more in 100,000

Seeds 0 to 99,999 passed at 64f43d2. Of 300,000 to 400,299 at 9599f80, 850 did not run in the time allowed, and three
failed, each by being slow. Each passes at d47942f with the same storm.

| seed | cause | fix |
| --- | --- | --- |
| 351022 | A new leader waited 3 s for one worker of eight that it could not hear, while a paced job had a backlog. | It waits 0.5 s if three quarters are there. |
| 352374 | An unpaced job with batches of seconds was refilled after every batch, as its lanes' counts and weights disagreed. | One refill a minute, unless a worker has come. |
| 364266 | Two workers accused each other while the third was down. Each wrong guess doubled the sound one's quarantine, which outlasted the third's return. | A guess between two carries no quarantine. |

All of 300,000 to 400,319 then passed. No test in the build repeats these three.

## Long runs

On a 32-core machine that was shared with other work. [The five failures](standstills.md#what-100050-seeds-left) have their own entry.

| command | commit | result |
| --- | --- | --- |
| `sim/run 1000000 --seeds 100050` | a728a8cd | five fail; none has a wrong row or loses anything that must be kept |
| `sim/run 300000 --seeds 60 --workers 70` | 2b3ab89 | all pass |
| `sim/run --soak 864000 1` | e55cc25 | passes; in 12 rounds the heap stays at 12 to 15 MB, the disks at 1.7 to 1.8 MB and the metastore at 14 to 15 KB. A takeover takes 61 to 65 ms, and 258 ms while the cluster is starting |

Ten workers may hold all three copies of a block, and then a drill's catch-up includes a rebuild of everything. Among 600, that was one draw in 160.
