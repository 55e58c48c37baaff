# Slow members that are left alone, and a bound on repair

**The problem.** [On 600 machines](../measurements/where-the-time-goes.md#what-stands-in-the-way) one survivor of ten deaths made batches late for 14 s, and got its partner after 21.
[After a zone's loss](pairs-under-faults.md#the-late-batches-after-a-zones-loss) slow members stayed alone for good. And [repair had no bound](../bugs/R6-repair-gives-way-for-good.md).

## What the slow survivor spent its time on

These are its own counters in that run, in percent of its core. The last row is one of the other nine.

| | busy | kept back by the host | sent, MB a second |
| --- | --- | --- | --- |
| with a partner, between checkpoints | 56 to 60 | 1 to 2 | 3.4 |
| with a partner, during a checkpoint | 59 to 72 | 4 to 14 | 5.1 |
| alone, with a checkpoint and the copy | 66 to 76 | 10 to 24 | 5.5 to 7 |
| a quick survivor, before and during its copy | 42, and then 45 to 50 | 0 | 5.7, and then 9 |

So a checkpoint takes about an eighth of such a core, with what it holds for others, and the copy a twentieth. Pacing the copy to 1.5 MB a second saved 3% of the core, and left the member alone for 15 s more.

A drill showed a second cause. Doubling the copy's pace changed its time only from 9.3 to 8.4 s. Each key group was a task of its own, which on a full core waits some 25 ms for the lane and the loop, and that in each of several rounds.

## The rules

1. **Repair that has been held back for 15 to 30 s is assured 15% of its pace,** and gets what the cores have left. That holds for state and blocks alike.
2. **A task of the copy takes key groups until it has cost 4 ms,** and its wait for the lane counts as its rest.
3. **On a member that is short of CPU time, the copy comes before the checkpoint,** for 5 s at most.
4. **Such a member gets a partner first, whatever the lag.** Without a quick spare it gets the second member of the pair that has the most time left.
   That pair's first must have been heard within 300 ms. A silent member keeps its side for 4 s, so taking its partner could otherwise lose the whole place.

A member that joins also keeps only the last of the news that came meanwhile. It had passed all of it on, in 900 messages.

## What each gains

One run each, in the simulator. `--drill calm,kill_ten,calm --slowness 3.5 --workers 84 --rate 540000 --cards 27000000 --twin ON 1` leaves one very slow survivor. Its median core is 69% busy, where real ones were 40%.

| | a copy's least share | late batches | worst, ms | that survivor's join | the other eight |
| --- | --- | --- | --- | --- | --- |
| a7a42d6d | 5% | 55 | 562 | 11.9 s | 1.2 to 6.4 s |
| without rule 2 | 15% | 14 | 434 | 9.3 | 1.2 to 2.3 |
| without rule 2 | 30% | 14 | 444 | 8.4 | 1.1 to 3.0 |
| without rule 3 | 15% | 21 | 588 | 3.0 | 1.2 to 2.4 |
| all rules | 30% | 6 | 432 | 2.3 | 0.5 to 1.5 |
| all rules (6cbea18e) | 15% | 6 | 464 | 2.4 | 1.1 to 1.6 |
| all rules | 10% | 8 | 482 | 3.0 | 1.1 to 2.5 |
| **all rules, as kept** | 5% | 2 | 402 | 3.8 | 1.3 to 2.8 |

**So the gate of no late batch is still missed where a survivor's core is full,** by 2 ms.

The loss of one of three zones, with both leaders, is `--drill zone,calm --per-host 56 --slowness 3 --workers 168 --rate 1125000 --cards 56000000 --twin ON`:

| | a7a42d6d | with a least share of 15% | as kept |
| --- | --- | --- | --- |
| seed 3 | Late for over 55 s. The slowest member never got a partner, and another was left out, with a rebuild. | Caught up in 8.2 s, and none late in the next 20 s. | **12.0 s,** and three more were late until 21 s. |
| seed 1 | not run | 2.8 s, and two more at 8.4 s | 3.6 s, and none in the next 10 s |
| seed 1, with half of the workers and the load | not run | 5.0 s, and none in the next 70 s, which include the move to fewer places | not run |

With only four joins at a time, seed 3 took 11.5 s, and eight more were late. With `--slowness 3.5` on 84 workers, and without rule 2, two seeds were still late after 35 and 26 s, where they had been for 28 and 24.
Checkpoints then filled the cores of many lone members, and no pair had time to give.

## On 170 machines

Two runs, in which a copy had 15% of its pace at once. **What is kept has not run on real machines.**

| | late batches | the worst row | joins |
| --- | --- | --- | --- |
| ten die | 0 of 400 | 387 ms | 1.7 to 5.1 s |
| ten die, in the other run | 0 of 380 | 365 ms | 2.1 to 5.0 s |
| a zone with both leaders, 38 s after that | **128 of 600, the last after 58 s** | 1,145 ms | 4.6 to 13.4 s |

That is worse than [the earlier run's](pairs-under-faults.md#on-170-machines) 46 of 350, on other machines. Most were in the first 16 s, in which twelve members gave copies at once.
Some sent 10 to 15 MB a second with no idle time, and their hosts kept back up to a fifth, which rose with their load. Later those members had 30% idle time and more, so they could have held their places alone.
**The quick copy made the lateness that it was to cure,** so a copy has its old least pace again. Seed 3 pays for that, where some members cannot keep up at all.

The late batches after 16 s came in checkpoints, which raise the median commit from about 90 to 130 ms there, and when a host took a third of a lone member's core or more for a moment. 40 places had one member, and only a partner hides that.

## What was not built

| option | why not |
| --- | --- |
| The joiner loads the checkpoint from its holders. | It spares half of the copy's bytes, which is 2 or 3% of the core. The scans and the waits for the lane stay, and those were the time. It would also be a second way to a joiner's state. |
| A lone member refuses others' blocks. | Their checkpoints wait for every copy, and the repeated puts would cost more than they save. |
| A weak member is replaced before any fault. | That survivor had 41% idle time over an earlier 100 s, and 26% only in the 10 s before. Under a heavy load the first of every pair looks weak, so they would be swapped without end. |
| Members are ranked by when they finish a batch. | That survivor's last stage ended at 71 ms, and the median one's at 61. Idle time tells far more: 26% against 59. |
| Repair has its full pace after 30 s, as in 0.5.0. | By the simulator's costs that takes over half of a rented core, and a zone's repair lasts longer. |
| Repair gives way only to a delay above the job's usual one. | On average it then has a third of its pace, on full cores too. |

## Wrong guesses

- That the pace starved the copy, and that a quicker one would be the cure. It was the waits for the lane.
- That stolen time says which lone member needs the spare. A place's work differs too: inner nodes of the tree have half as many messages again.
