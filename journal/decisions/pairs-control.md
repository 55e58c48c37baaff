# Pairs: layouts, members, commits and checkpoints

[The invariants](pairs.md) were written before any code. This entry has what the leader, the committers and the checkpoints became, and where that differs from them.

## What differs from the design

| the design | what is built | why |
| --- | --- | --- |
| Places get numbers of their own in every job. | Without pairs a place's number is its worker's seat, as in 0.5.0. With them it is its rank. | Nothing changes for jobs without pairs, on the wire or in the log, so a cluster in mid-upgrade needs no second way. |
| Places keep their numbers, since kept shuffle buffers name lanes. | They keep them where they can, only so that links stay open. | The guess was wrong: a kept run has its own routing, and a replay sorts its records anew. |
| The members are an entry of the metastore. | The leader sends them, ordered by (epoch, version), and a new leader takes them from a committer. | No answer depends on the list, so a write would only add a stored format, and a wait for the metastore just when a zone has been lost. |
| The head has the limit and the order, and the news is its copy. | The head has only the basis. Both committers send news, and a worker obeys the one with the later commit, or else the first. | Invariant 8 makes a checkpoint's safety local, so a limit and an order that disagree cost one order. In the head they would cost a write for every change of the limit. |
| Both committers order checkpoints and seal. | Only the first does. The second keeps the order that it has heard, and finishes it if it becomes the first. | Neither is urgent: a first that is lost is replaced within a second or two. Two that both think they are the first are still safe, since an edit is dropped once the other has edited the head. |
| Each partner saves half of the key groups. | The first saves all, and the second only holds the snapshot. | A batch takes the quicker partner, so one that is unburdened is worth more than two that are half burdened. A lane also begins a checkpoint for all its key groups at once. |
| A newcomer saves no delta. | It does. | A copy keeps each entry's batch, as a move's does. |
| A checkpoint waits for every block that a manifest names. | It waits for the puts of both members. A lost member's are left to repair, as without pairs. | Each block's maker is one of its holders. So after any loss the checkpoint would wait for the repair of a whole worker. |
| The committer checks a key group's running digest. | Not built. | Partners compare digests in every batch. |

## Choosing workers

The balancer and the recovery place key groups on single workers, with much tuning that pairs should not repeat. So one member *stands for* each place.
`PairTeam` names those, `AttemptLayout.onFirsts` shows a paired layout as one of them alone, and `PairedPlacement` turns the result back. The balancer changed by one line.

- A place begins an attempt with a partner only if that has the same key groups and the same kept runs. Any other place gets one by joining, once the attempt commits.
- A giver copies ahead to both members of the taker, and the move hands over the changes since the older of the two copies. At first only first members copied, and both parties began without partners.
  On 240 machines one move of 100 key groups then took the partners of 67 of 120 places. All joined at once, and the lag rose from 1.8 to 2.8 s. So joins are paced too, and a place's load is that of its quicker member.
- A job keeps its number of places for 60 s while workers are missing. Otherwise each loss would be followed by two moves.
- After a whole pair is lost, up to 24 places become one fewer. A larger grid must stay full, so its empty place takes a spare, or else some other place's second member.
- The first member stays the first when a partner joins. Our first version preferred side 0, which would have handed the committer and the checkpoint under way to a cold newcomer.
- A member that is dropped is told nothing while its side is free. If it was only frozen, it gets the side back and catches up without a copy.
- A slow or starved member with a partner is not left out, since that would leave its place with one. Its delays are not even noted: a test had the last member of a place evicted for pauses that its dead partner had hidden.
- A silent member gets 4 s, and not about one, while its partner answers and the job is on time. A verdict repairs all its blocks, and a worker that freezes twice is on probation for up to 30 s.
- A first member becomes the second only after 2 s out of step. At first one late heartbeat was enough, and on real processes no checkpoint counted for 78 s. We read the cause from the code: each member of the root
  got the lists of chunks while it was the second, and dropped them. It now keeps them until it is the first.

## Hedged writes

Rows and commits follow one rule: the first member writes at once, and the second after 10 ms plus twice the usual time, at most 60 ms unless the job is behind. One that has had to step in writes at once
until it hears from its partner again, so a frozen first costs that wait only once.

The second member names its partner's block if the digests of their rows agree. We thought that this needs no basis, [which was wrong](../bugs/R6-a-wrong-guessers-block.md).

A block is durable on two of three holders, of which its maker is one. A member's output therefore avoids shelves that its partner holds, and a put that is late is made once more, on holders that the first did not have.
Without the former, any one further stall among a frozen member's two holders delays the batch.

## Publishers

| option | verdict |
| --- | --- |
| Each side publishes all rows by itself, as twins do | Built first (f06b4c38). A batch is whole only once every publisher of one side has written it, so stalls on both sides make the sink late, and each change of members seats one side anew. |
| Publishers are seated by place, and tell both members of a position | Chosen. A publisher's word is true whoever sends it. An owner that lacks its sections after the commit asks both gatherers, and the second has mostly split those blocks already. No share moves when a member does. |

A sink of shards has one writer for each, so only first members write. A dropped member may be cut off from all who could tell it, and its attempt is still the job's. So it claims a shard only while the stored roster has it as answering.

## Upgrades without a pause

The leader waits for all holds for half of the usual time, and then for one in each place. The record is written on the condition of a head that has not passed the hold, and a committer writes no manifest whose revision
the record does not name. `LiveUpgradeTest` has a whole side run on while the leader is cut off from the metastore.

## On one machine

One-core workers that each name a host of their own shared 8 cores with the other nodes, on a busy machine, at 100,000 events a second with `--twin on --spread all`. These are all runs on 8 cores, one each.
A batch counts if it was committed over 300 ms after its close. Every digest was right.

| | first 30 s | calm | 3 stall for 550 ms every 2 s | one dies every 7 s | 3 freeze for 3 s every 8 s |
| --- | --- | --- | --- | --- | --- |
| batches | 300 | 200 | 300 | 420 | 450 |
| twins on 10, e781f6a9 | 77 | 0 | 52 | 1 | 202 |
| hedged on 10, e781f6a9 | 300 | 23 | 1 | 22 | 6 |
| hedged on 10, before moves kept partners | 104 | 0 | 0 | 0 | 9 |
| hedged on 12, with builds on the same cores | 171 | 0 | 3 | 6 | 6 |

So pairs hide overlapping stalls, and no run met the gate of 1% in every stretch. In the second row the job began on 6 of the 10, fell 11 s behind and gave its pairs up for 30 s. Later both members of a place died
7 s apart, before the first was replaced. We did not trace the late batches of the freezes. A run on 4 cores was overloaded from its start, and never got its pairs back.

## What is left

In order of worth:

1. The threshold for hot keys is fixed for an attempt. To change it, both partners must switch at one batch.
2. After a whole pair's loss, recent joiners copy their state again.
3. A checkpoint ends with its attempt. A holder with more lanes than every free worker gets no partner.

[Pairs under faults](pairs-under-faults.md) has what became of lone and slow members.
[A review](pairs-review.md) has gone through the departures from the invariants. `BasisProbe` has no test that fails without it.
