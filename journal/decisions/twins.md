# Twins

[Pairs](pairs.md) have replaced them, and their code is gone.

**Problem.** At 0dc1a56 a frozen worker held up every decision for 2.8 s. Noticing it took 1.2 s, and no detector can be quick enough
for 400 ms without evicting workers that only paused. [The rival design](quicker-recovery.md) got a freeze down to about 1.8 s.

**Kept: both.** Twins run where there is room, and the quicker single attempt elsewhere. That page has the two side by side on 12 workers,
with what twins cost.

## Replace a twin, do not repair it

The first sketch had each twin recover from lineage while the other went on. That needs two recoveries in flight, each with its own survivors and
parcels. We fence the struck twin and start a new one from the checkpoint, which is the path that a job's start takes anyway. A move, a join
and a retirement are then the same act. The price is a whole half loading its state: 2 to 5 s on 600 machines, during which
a second fault is not hidden. [The repair](twin-repair.md) was built later, and has taken its place.

## Who stores the rows

| rule | p99 on 600 machines, s 50 to 180 | close to commit, p50 and p99 | cost |
| --- | --- | --- | --- |
| one attempt, 0dc1a56 | 267 ms | 46, 96 ms | |
| the trailing twin waits 1.5 times its usual delay plus 10 ms (66c87a0, run at b5f6395) | 238 ms | 38, 150 ms | few rows stored twice |
| **it waits 60 ms less its usual delay** (88821ed, run at 7330a43) | 179 ms | 35, 92 ms | most rows stored twice on a large cluster |

One run each, on the same machines, with every digest checked. The last two builds also differ in the fixes below, and the first row's gap to the second is mostly
[rows that travel ahead](rows-ahead.md).

We had guessed that twins only hide faults, and that storing twice was waste. But on one-core machines some worker of 299 is slow in many
batches, and seldom in both halves at once. A twin that waits longer than the usual delay gives up the better of those two times. A small,
quick cluster commits in well under 60 ms, so there the trailing twin still stores nothing.

Under the first rule the twin that happened to lead kept the lead, even when it was the slower one. So both race for one batch in 32 (b7810f7).

## The loser's rows

Under that rule a large cluster kept most rows twice, for the whole retention. Segments are only appended to, so a loser cannot simply be deleted.

| option | verdict |
| --- | --- |
| A floor for each twin | The twins win in turns, so no single batch parts winners from losers. |
| Hold both twins' blocks in a short-lived segment, and copy each winner at once | Every row would be written again, also on clusters that store few losers. |
| Holders read the manifests | Each of 600 would read more lineage than it stores rows. |
| **The news carries a bit for each batch, and holders copy a segment's winners once it ends** | Chosen. It costs some 60 bytes of news, and one more write of the winners where losers are an eighth of a segment. |

A holder answers "stored" for a loser, and not "trimmed": a trimmed put never calls back, and the trailing twin would wait for it for ever.
In the simulator, with both twins storing every batch, the disks then hold under 9/8 of the committed rows (`TwinsTest`).

## What 600 machines showed

The simulator's drills had no late batch. The first run on machines had many.

| seen | cause | change |
| --- | --- | --- |
| Later faults met no twin, and cost up to 2.5 s. | The pause before a new twin doubled with every loss. | It doubles only for twins that were never in step (7330a43). |
| A new twin was ended again as it started. | Loading state made sound workers pause, and they were left out as slow. | Delays during a rebuild do not count (7330a43). |
| The surviving twin slowed while the new one loaded. | Both other holders of a block could be busy in the new twin, and a checkpoint could start just then. | One holder is in the writer's own half, and the checkpoint waits up to 8 s (2f5c902). |

After those changes, seven faults 20 s apart at 8 million a second made no batch late, and the worst row took 305 ms (7330a43).

## Ten at once, and zones

Ten frozen workers strike both halves. At b5f6395 that took 12 s to work off, and we blamed the replay. But the commits were on time again after
6.5 s. The rest was the reader, which decoded fetched blocks on one thread. They now go to the threads that decode pushed blocks.

A host that is longer than a row of the grid, such as a zone, is given to a half as a whole. In the simulator the loss of one of two zones first
rebuilt everything: the sound twin was late too, since its copies waited for the dead zone, and so it did not count as in step. Now a twin
takes over if it is level with the other. 120 simulated workers catch up in 3.9 s with two zones, and in 1.8 s with three. No zone was lost on real machines.

## The second run on 600 machines

These machines were slower: a median of 55 ms from close to commit, against 35. [Another entry](../measurements/earlier-figures.md#many-machines) has the figures.
We struck every 13 s at 8 million a second, and the job ended a minute behind (cf15969c). Every answer was right.

| seen | cause | change |
| --- | --- | --- |
| After the fifth fault the job had no twin for good. | The backlog of a recovery counted as a lack of room, which gives twins up for 10 minutes. | Load counts only once the attempt has been on time for a while (0c50824d). With faults 30 s apart the job then kept its twins. |
| One attempt cleared a backlog at about 1.2 times the input's rate, and fell behind at 16 million. 0dc1a56 held 20 million. | Not proved. Losses rebuilt two or three workers' groups, as they do while a key is split. The top merchant has 530,000 records a second, and a busy sender's estimate passes the 800,000. Each batch's stage then waits for the last one's second shuffle. | Above 24 workers a key is split from 2 million on. **Not measured.** |
| Checkpoints were 20 to 45 s old, and rebuilds took 3 to 6 s. | Probably the rule that three losses in two minutes make the next checkpoint a full one. | [Losses are now counted for each shelf](../bugs/G6-scattered-losses.md). **Not measured on machines.** |

The run without twins followed that storm on the same cluster, which may still have been making copies, and its reader took the rows where 0dc1a56's did not. So
the comparison may overstate the loss. It should be repeated on a new cluster, with and without splitting.

## Still open

- Twins that are given up hand half of the state over by moves, though the other half already holds it.
- About 15 of 600 workers are declared down for a moment during their rehearsal.
