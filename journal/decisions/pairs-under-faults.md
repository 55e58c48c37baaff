# Pairs under faults: what repair may cost, and which machines hold a place

**The problem.** Pairs should make no batch late unless a whole pair fails. [On 248 machines](../measurements/pairs-on-248-machines.md) ten frozen workers made 44 late and ten killed ones 64, and a lone member sent four times its usual bytes.
[On 600](../measurements/where-the-time-goes.md), about six places had two slow machines, and set the pace of all.

## What a lone member sent

`--drill ... --traffic` counts each worker's bytes by cause. Drills below are of 168 workers at a worker's load on 600, with `--slowness 3`, which leaves the median machine about as busy as a rented one.
This is the worst second of a lone member at e53e70ba, just after ten workers had woken from 8 s:

| cause | MB | why |
| --- | --- | --- |
| its frames | 3.7 | Usually 2.5. |
| frames by detour | 2.8 | Those who woke asked through third workers for all that they had missed, and for what lay in their own sockets. A detour then doubled that link for a second. |
| other workers' detours | 2.2 | It was as likely a third worker as any. |
| its checkpoint | 3.3 | It made up for the time that frozen holders, or its partner, had lost. |

Two more causes were read from the code, since a drill's state and disks are small. A copy of state took half of the giver's lane, and sending costs more than making.
And repair gave way only for 30 s. On machines where some batch takes 140 ms every two seconds, those were over before any fault came, so **repair always had its full 40 MB a second.**

## The rules

1. **Repair takes what batches have to spare.** One number, `Headroom`, falls from 1 at 40 ms from close to commit to 0.05 at 160 ms. It scales copies of state, copies of blocks, and the size of their steps.
   Only a job that is a second behind still loses its say after 30 s.
2. **A second way lasts until the usual one is in time.** Relays, hedges and detours ended after a second. That was too long after one late frame, and too short for a frozen member, which cost the wait again each second.
3. **A place with two members needs no quick detour.** Those asks were a fifth of all messages in calm on slow machines, and came most from the tree's inner nodes, which are the busiest.
4. **What has waited in a frozen process sets nothing off.** Old asks are dropped, old frames are not relayed, and one that wakes reads its sockets before it asks. A late member asks directly.
5. **A lone member does nothing for others that they can do.** It is no third worker, has a quarter of the pace for blocks, and gets its checkpoint's whole time anew. One that joins asks for no relay.
6. **Each place has one quick machine.** Workers are ranked by what their hosts keep back. The firsts are the quickest, the slowest of those gets the quickest partner, and the slowest of all are spares.

## What each gains

One run each, at seed 2. Times are ms from close to commit, as p50 and worst. Rows 2 to 4 differ only in what is named. Between rows 1 and 2 the top merchants began to be split, which made all slower.

| | calm | messages a batch in calm | ten stall every 2 s: late of 100 | ten freeze for 8 s: late of 200, and the worst |
| --- | --- | --- | --- | --- |
| e53e70ba | 135, 164 | 5,954 | 0 | 13, 416 |
| rule 1 | 186, 241 | 7,037 | 5 | 47, 663 |
| and rules 2 and 3 | 146, 274 | 5,633 | 2 | 4, 357 |
| and rule 4, and no lone third workers | 150, 265 | 5,435 | 3 | 3, 315 |
| and rule 6, with 75 places for 80, and other changes on main | 94, 170 | 5,415 | 0 | 0, 190 |

Seeds 1 and 3 of the last row had no late batch in the freeze, and two each in the stalls. With a race mended, in which the word that ends a relay overtook the next wait's ask, they had 0 and 1 of 200.
Rule 1 and the checkpoint's rule show nothing in these drills. In `PairRepairTest` a copy sends under 6.5 MB a second where it sent 18, and a member that steps in writes its checkpoint over 12 s in place of one.

## How many spares, and which

Of 588 machines, 69 had under 22% idle time when warm. This is how many of those were among the worst so many, by what is known at the job's start:

| ranked by | 24 | 48 | 88 | 150 | 290 |
| --- | --- | --- | --- | --- | --- |
| stolen time in the first 10 s | 17 | 28 | 45 | 56 | 68 |
| batches rehearsed | 17 | 30 | 47 | 53 | 63 |

So the quicker half has next to none, and stolen time is in heartbeats already. A lone member is the second, so seconds matter too: 600 workers get 256 places, which leaves two thirds of the slow ones out.
The number depends on the roster alone. One that followed the measurements would move key groups whenever those wavered. The spares would all be slow, so one quick worker is kept for every 16 places.

Ranking sees nothing where hosts hide what they keep back, or where machines differ in kind. A member that lags is then still replaced after 10 s.

## Places and attempts that were lost for nothing

| what was seen | cause | now |
| --- | --- | --- |
| One loss cost a place. | A job that had been behind stopped waiting for workers, although its lag was excused and it kept its pairs. So it took fewer workers. | Only a lag that ends the pairs ends the wait. |
| 600 workers gave their pairs up, and never caught up. | Any overload counted. Their lanes were 3% busy, and messages took the rest. | A large grid whose lanes have time left keeps its pairs. |
| A lone survivor was left out as starved. | Only members with a partner were spared. | All members are. |
| Giving pairs up rebuilt 1,775 key groups. | The recovery waited only 100 ms for a taker. The next attempt let it in before the moves were committed. | It waits for all who get their first key groups. |
| A job stayed at one place for 50 s. | After a whole pair's loss two workers were up. Widening is a planned move, with the price of any other. | Unchanged. |

## On 170 machines

One run at 6a6f9700, with 75 places at a worker's load on 600, and the top merchant at its full size. These hosts kept back far less than those of the earlier runs, so the gain is not all ours.

| | late batches | the worst row |
| --- | --- | --- |
| one dies, freezes or stutters | 0 of 320 | 294 ms |
| ten stall every 2 s | 2 of 230 | 517 ms |
| ten freeze | 0 of 250 | 350 ms |
| ten are killed | 0 of 350 | 367 ms |
| a whole pair | caught up in 7.2 s | 5.7 s |

**The two late batches** had one cause. A member's partner promised a relay and then stalled, so nobody asked the sender's partner. The ask is now repeated for as long as the frame lacks.

**The whole pair** took 0.3 s to plan, 4.0 s to rebuild 174 batches, and 1.4 s to the first commit. It rebuilt 384 key groups, of which the pair had held 55.
The others were those of the six owners of split keys, which keep no shuffle buffers, since the helpers' digests belong to no key group. So they load their whole places on one lane each, in 1.0 to 1.7 s, and all records that were set aside are replayed.
**That is the next thing to lower.** With the helpers' share of the digests in the manifest, a last stage's second round would need no replay.

A later run, with the repeated ask, had no late batch of 400 in the stalls. It then lost **one of three zones with both leaders,** which is 59 machines. The worst row took 1.35 s, and the job was on time after 4.5 s.
But about 40 places stayed with one member, and three short runs of late batches followed, 46 of 350 in all. The last ended after 35.6 s, so **that misses the gate of 10 s.**

### The late batches after a zone's loss

38 of the 46 were in the first 4.5 s. The median commit then stayed at 125 ms, for 65 before, so small things made the other 8 late:

| batches | cause |
| --- | --- |
| 850 to 852, 868, 870 | Two slow members had no partner in step, and one of them gave a copy for 16 s. A checkpoint began at batch 848. Every 2 s, also in calm, something outside the workers took a sixth of every core for 300 ms, and these batches met that. |
| 1097 to 1099 | The collector took 100 ms on a full core, whose lone member gave a copy. |

The largest part of the critical path, 32 ms a batch, was frames of a lone member that reach a pair's other side through the partner's relay.
Spares go by stolen time, which is a poor guide here. Of 50 lone members, the ten with most of it had 40% of those members' long legs, and the ten with the least idle time 57%.

**Nothing that we tried mends it.** `--drill zone,calm,calm --slowness 3 --workers 168 --per-host 56 --rate 1125000 --cards 56000000 --twin ON 3` shows it, with one member at 89% of its core and hundreds of late batches.

| tried | result in drills |
| --- | --- |
| A lone member sends to each pair's first, which relays. | The median fell by 2 to 7 ms at seeds 1 and 2, with as many late batches. Seed 3 still failed. |
| It also receives from the firsts. | 3 ms more at best. |
| It sends to both members. | At seed 2, 57 late batches for 13, and then a median of 211 ms for 177. |
| Scarce spares go to those with the least CPU time left. | Seed 3 still failed. We suspect that the spares are gone before all losses are known. |

What helped later was [to take a second member from the quickest pair](slow-lone-members.md), and give it to the slowest lone one.

## On one machine

These are all runs, on 32 quiet cores. The first script has 24 workers at a million a second, and the second 8 workers from Kafka to Kafka.

| | e53e70ba | 8d2f8b6b |
| --- | --- | --- |
| late in the first 30 s, of 300, where 3 are allowed | 46 | **22** |
| late in calm, stalls, deaths and freezes, of 1,370 | 0 | 0 |
| with Kafka: s to catch up after a worker's death, and after a freeze | 0, 0 | 0, 0 in all three |
| after a broker's death | 3.6 | 3.4, 3.3 and 2.5 |

The last of those runs also had one row of 433 ms, as the frozen worker woke. That box's host kept back far more in that run.

## What gained nothing, or was not built

- **A hedge after 20 ms at most, in place of 40.** Two seeds: the same p50, 2% more messages in calm, and 2 late batches of 400 against 1. A quicker hedge was taken later all the same, after a comparison on real machines.
- **Eager sending** has no use left, and is deleted. It lost on real machines, whose cores are full of messages, and a relay now becomes a second stream only for the senders that need one.
- **A joiner that loads the checkpoint from its holders,** and gets only later changes from its partner. In the 20 s of a checkpoint's age about 40% of a place's cards change, so that halves the bytes at best. The pace cuts their rate to a third.
- **Kept shuffle buffers for joiners,** so that a whole pair's loss does not make them join again. That join is paced like any other, and makes no batch late.
- **An earlier swap of a silent first,** for sinks of shards. The leader hears of the silence only through heartbeats, so such a sink would still be late.

## Wrong guesses

- That the wait before a hedge made the late batches at a fault's onset. Halving it changed nothing in the drills. They came with the return of frozen workers, and from places whose other member was slow.
- That a lone member's extra bytes were its copy. Most were detours.
