# Pairs: the invariants

This is the design, written before any of it was built. Nothing here is measured unless it says so. [An independent review](#what-the-review-found) broke the first version, and these are the mended rules.

**The problem.** A batch needs every worker of one twin. On hundreds of machines stalls overlap: ten frozen workers of 600 strike both halves 99.8% of the time.
With bare traffic on 256 machines, ten stopped workers made 35 of 77 batches late with twins, and none when two workers held each place in the grid.

**The idea.** A job runs as one attempt. Each *place* of its layout has up to two *members*, on different hosts, which are each other's *partners*. Both compute the place, and a receiver
takes each part of a shuffle from whichever has it first. A place with one member is today's worker, so a job without pairs runs the same code.

## Invariants

**1. A place outlasts its members.** Key groups, partitions and lanes belong to places. A lane's number is its place's number times the stride, plus its index. A place has as many lanes as its smaller member,
and a later member needs at least as many. Places keep their numbers from one attempt to the next, since kept shuffle buffers name lanes. Only a new attempt moves a key group.

**2. The unit is (batch, stage, round, hop, sending place).** A frame names a range of batches, `(after, through]`, and has all of those units for its receiving place, empty ones included.
A receiver keeps one mark for each (stage, round, hop, sending place). Of a frame with `after <= mark < through` it takes the batches above the mark, and nothing else. A frame beyond the mark waits.
A relay forwards, and a station runs, only through the least mark of its sources. So ranges need no vote, and several can be under way. A member has at most three ranges of one hop beyond what has been
delivered to itself, which makes a backlog fuse. That cannot deadlock: the member that has sent least has been delivered all that it has sent.

**3. Either copy of a unit gives the same results.** Bytes may differ. But each record, or its share in a sum, goes to the same lane in both.

- A hot key's split is a function of the layout and of that batch's records for the scan on that lane. They are sampled by a hash of their origin, once for the lane's whole batch. `HotKeys.sentBefore` goes, and the threshold is a number in the layout.
  As a guard, the first round carries the count and hash sum of what was set aside, and the second is checked against it before the commit.
- Whether a batch has a second round is a mark for that batch, and no longer "up to the last batch that was sent". A batch without one lifts that round's marks.
- `Horizon` depends on timing. It may decide whether a record travels alone or in a sum, and never where it goes. No split may depend on it.

**4. Everything says what it was made from.** A batch's *basis* is a 64-bit sum, over all batches of the attempt up to it, of a hash of each cut that moved (partition, batch, position) and of each place's change of revision.

- Paired layouts are full grids, so each source reaches each place on exactly one path, and partial sums add up exactly. The first shuffle's frames carry one increment for each batch. A member adds up those of the units that it took, and never adopts another's total.
- Stage 0 leans on earlier carries through `Horizon`. So a first-shuffle unit also names the latest batch k whose carry its makers had seen, and the basis at k. Only a member with that basis at k takes it.
- A carry's messages have the basis too. In a job of one stage, they and the receipts carry increments, and a member verifies its own place's cuts against the manifest.
- Later frames, receipts, and the lists of a checkpoint's chunks carry the whole basis. A member uses none that differs from its own at that batch, and reports it. If the batch is not committed 300 ms later, the attempt ends.
- The committer commits a batch only if its receipt's basis equals the sum over the confirmed cuts and the record's revisions.

So a wrong guess of a cut ends the attempt, as today, and commits nothing. The basis runs on from batch to batch because a member can be misled in batch b while its partner's receipt commits b. Its frames for b + 1 are then wrong too.

**5. A member's state counts only as far as it is verified.** The news carries the committed basis. A member has *verified* a batch once it has run it, it is committed, and the two bases agree. The bound on its memory counts from there too.
Only then does it drop the undo log, offer a snapshot, answer a read of a key, or report that batch to a recovery. If they differ, it undoes to its last verified batch, and follows its partner.
This replaces "a commit proves that every worker has run the batch", wherever that is used.

**6. Partners compare digests, and wait for nothing.** Each sends the other its digests of a batch as soon as it has computed it. With equal bases, a difference fails the job and names the stage.
The digests usually arrive during the fsync of the rows, and so before the commit. If a partner is late, impure code can commit some batches first, as it can today without a twin.

**7. The head is the only news.** Both members of the root place run a committer, and the second writes once the first is late. So whatever workers obey is decided in the conditional write:
the head has the limit of the window, the order for a checkpoint and the basis, and the news is a copy of it, numbered by its version and the replayed batch. Any change of the limit is a write, also without a commit.
After the other's write, a committer drops its queued edits and derives them anew, and a checkpoint counts only on the condition of the head's order. So neither needs to know that the other is gone.

**8. A checkpoint's safety is local.** A member saves its key groups after batch n only if it has verified n and took its snapshot before it ran n + 1. One that heard the order too late saves nothing.
Each partner saves half of the place's key groups, and holds its snapshot of the rest until those are stored. A key group's chunks in one layer come from one member, with its running digest, which the committer checks against the receipts.
A checkpoint waits for the copies of every block that a manifest names, whoever stored it. If no member can save a key group, the order is replaced.
A newcomer has no record of changes, so it saves deltas only once a checkpoint after its snapshot counts.

**9. Any member's output will do, under a name of its own.** A block's index has the place and the seat, and the store tells equal names apart by their checksums. The first member stores at once, and sends its receipt to its partner, which passes it on as its own.
The second stores only if that is late. A block that no manifest names expires with its neighbours, so the winners and their compaction go.

**10. Membership needs no attempt.** A stale member's frames are as good as any, so a member may come or go at any time, and no answer depends on when a worker hears of it. The list is one entry of the metastore.

## Following, joining and losing

| case | what happens |
| --- | --- |
| a member is a little late | It has the frames already, and catches up by itself. |
| it lacks a unit of a committed batch, which senders have freed | It *follows*: its partner sends the verified input of each stage and the carries, from a ring of 64 MiB. It runs stages 1 and up, compares the digests that need no stage 0, and sends and stores nothing. |
| it has caught up | It has kept the live frames from some batch m on. Once it has followed through m - 1, its readers go to that batch's cuts, and it is live. |
| it is beyond the ring, or new | It gets a paced copy of its partner's state at a verified batch, as a move's copy ahead does today, and then follows. |
| a place has no member with the committed batch verified | Today's recovery. Its key groups are rebuilt on all places, by both members of each. |
| a new attempt, for any reason | A member first finishes the committed batches that it has the input of. The recovery waits for one member of each place, and the others join again. |
| an upgrade without a pause | One member of each place promises its hold. The others are a whole grid, and could commit further, so the new revision is stored on the condition of a head that has not passed that batch. A partner that has run on with the old code has another basis, and so follows. |

A member keeps no shuffle buffers of the batches that it has followed, in any stage, and notes them as skipped, since an unlisted batch counts as empty. If its partner is then lost together with a whole other pair, its key groups are rebuilt too, as today where buffers are missing.

Iterative jobs, whose stage 0 has a cache, and sources without repeatable cuts stay unpaired.

## Options

| question | chosen | the others |
| --- | --- | --- |
| What is the same in both copies of a unit? | The results | The bytes would allow a checksum for the comparison. But `Horizon` would need a fixed lag behind the carry, which ends running ahead through sparse history, and a table's order depends on how it was loaded. |
| Who sends? | Both ways are built: the first member, with the second asked after 10 ms; and both always | Bare traffic had a p99 of 74 ms against 47, for 8.3 against 15.8 MB a second and worker. Machines decide. |
| How does a guess travel? | A sum, on a full grid | No guesses at all would add the cut's round, 1 to 12 ms, and 38 to 95 on slow links. A bit for each member merges on any grid, but a member that dies takes the proof of its guess along. A hash for each place is 1.2 kB a frame. |
| Which numbers of places? | Up to 24, or a product of up to four sides of up to 8, such as 300 = 5 x 5 x 4 x 3. Workers that are left over replace lost members. | A stand-in for an empty place gives a source several paths, and the sum would count it several times. A job without pairs keeps today's grid and sends no basis. |
| Whose block? | Either's, by its own name | One name for both needs equal bytes, and the order of windows that close together depends on a table's history. |
| Two committers | Both, with all decisions in the head | One that is replaced by the leader needs a detector, and the window lasts only 1.2 s. Two that each send their own news could order a checkpoint where the other has let workers pass. |

## The order of building

1. Frames by range and mark, with several under way, for all jobs. That alone ends "one shuffle under way for each stage".
2. Places apart from seats; splits by the batch alone; the head as the news.
3. The basis, and verified state. The simulator's judges check after each event that no member's verified state differs from the plain loop's.
4. Second members: hedged, then eager. Following, joining, blocks, committers and publishers.
5. Delete the twins.

The storms must mix partners' frames at every hop, with hot keys, watermarks, wrong guesses, upgrades and checkpoints, at sizes with four hops.

## What the review found

It was by reading, and no model has checked either version. These guesses of the first were wrong:

| the guess | why it fails |
| --- | --- |
| Frames can carry a running basis. | A receiver that takes b from a wrong guesser and b + 1 from its partner ends with the true total and a wrong state. |
| Stage 0 depends only on its cuts. | A misled member has a wrong watermark, and puts a late record into a sum two batches later. |
| Without `sentBefore`, a split depends on the records alone. | `HotKeys` samples by position in each drained piece, suspects included. |
| One hold for each place stops the old code. | The other members can commit without them. |
| A wrong guess always ends the attempt. | Not if the guesser dies first. Bases then differ, and nothing commits. |

It did not check large frames or broadcast tables.
