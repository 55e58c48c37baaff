# Pairs: the invariants

These rules were written before any code, and [an independent review](#what-the-review-found) broke their first version. Building them changed invariant 4 and the way that members follow, and the text below has [those mends](#what-building-it-changed).
[The control side](pairs-control.md) lists its own departures, from invariants 1 and 7 to 10.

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

- A hot key's split is a function of the layout and of that batch's records for the scan on that lane. They are sampled by a hash of their origin, once for the lane's whole batch, and the threshold is a number in the layout.
  As a guard, the shuffle carries a digest of what was set aside, and each helper compares its total with the owner's. A difference fails the job before the commit.
- The shuffle names the places that own a batch's split keys. Only they send in its second round, and only [their neighbours](hot-keys.md#a-second-round-of-one-hop) wait.
- `Horizon` depends on timing. It may decide whether a record travels alone or in a sum, and never where it goes. No split may depend on it.

**4. Everything says what it was made from.** A place's *level* at a batch is a 64-bit sum of a hash of each of its cuts that has moved so far (partition, batch, position). A batch's *basis* is the sum of all places' levels over all batches of the attempt up to it, each batch with a weight of its own, plus a hash of its revision.

- Paired layouts are full grids, so each source reaches each place on exactly one path, and partial sums add up exactly. The first shuffle's units carry their makers' levels. A member adds up those of the units that it took, and never adopts another's total.
- Stage 0 leans on earlier carries through `Horizon`. So it learns a carry only once the batch before is verified.
- A carry that goes through the root leaves a member only once its cuts are confirmed. A job of one stage therefore needs no levels.
- Later frames and receipts carry the sender's total. A member uses none that differs from its own at that batch, and waits for the partner's. If the batch is not committed 300 ms later, the attempt ends.
- Every frame names its revision, and a member takes only those of its own.
- Receipts also carry their places' levels, which are confirmed by then. The root passes a batch to its committer only if their sum is its basis.

So a wrong guess of a cut ends the attempt, as today, and commits nothing. The basis runs on from batch to batch because a member can be misled in batch b while its partner's receipt commits b. Its frames for b + 1 are then wrong too.

**5. A member's state counts only as far as it is verified.** The news carries the committed basis. A member has *verified* a batch once it has run it, it is committed, and the two bases agree. The bound on its memory counts from there too.
Only then does it drop the undo log, offer a snapshot, answer a read of a key, or report that batch to a recovery. If they differ, it drops its state and joins anew.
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
| it lacks a unit of a committed batch | It asks for it. Senders keep the frames of committed batches in a ring of 64 MiB. It runs all stages as usual, and sends and stores nothing for those batches. |
| it is beyond the rings, or new | It gets a paced copy of its partner's state, as a move's copy ahead does, with the last changes taken between two batches. It is then a late member. |
| a place has no member with the committed batch verified | Today's recovery. Its key groups are rebuilt on all places, by both members of each. |
| a new attempt, for any reason | A member that has not run the committed batch on its basis drops its state. The recovery waits for one member of each place, and the others join again. |
| an upgrade without a pause | One member of each place promises its hold. The others are a whole grid, and could commit further, so the new revision is stored on the condition of a head that has not passed that batch. A partner that has run on with the old code has another basis, and so joins anew. |

Iterative jobs, whose stage 0 has a cache, and sources without repeatable cuts stay unpaired.

## Options

| question | chosen | the others |
| --- | --- | --- |
| What is the same in both copies of a unit? | The results | The bytes would allow a checksum for the comparison. But `Horizon` would need a fixed lag behind the carry, which ends running ahead through sparse history, and a table's order depends on how it was loaded. |
| Who sends? | Both ways are built: one member, with [a hedge](#hedging) after 10 ms; and both always | Bare traffic had a p99 of 74 ms against 47, for 8.3 against 15.8 MB a second and worker. Machines decide. |
| How does a guess travel? | A sum, on a full grid | No guesses at all would add the cut's round, 1 to 12 ms, and 38 to 95 on slow links. A bit for each member merges on any grid, but a member that dies takes the proof of its guess along. A hash for each place is 1.2 kB a frame. |
| Which numbers of places? | Up to 24, or a product of up to four sides of up to 8, such as 300 = 5 x 5 x 4 x 3. Workers that are left over replace lost members. | A stand-in for an empty place gives a source several paths, and the sum would count it several times. A job without pairs keeps today's grid and sends no basis. |
| Whose block? | Either's, by its own name | One name for both needs equal bytes, and the order of windows that close together depends on a table's history. |
| Two committers | Both, with all decisions in the head | One that is replaced by the leader needs a detector, and the window lasts only 1.2 s. Two that each send their own news could order a checkpoint where the other has let workers pass. |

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

## What building it changed

| the design | what is built | why |
| --- | --- | --- |
| A unit carries the increment of its batch's cuts. | It carries its place's level. | **The design committed wrong rows.** A receiver takes b from the right partner and b + 1 from the wrong guesser. That unit ends at the right cut, so its increment is right, but it began at the wrong one. With increments put back, 2 of the 4 cases of `PairedBatchesTest.aWrongGuess...` commit a batch that is not the plain loop's. |
| (our first levels) All batches weigh the same. | Each has a weight, from a hash of its number. | One member took a wrong level in batch 14, and its partner the same one in 15. Their bases were then equal, though both wrong, and their digests differed, so a sound job failed as not deterministic. Seed 7,257 found it. |
| A first-shuffle unit names the last carry that its makers saw, and the basis there. | `Horizon` waits for verified carries. | A relay would have had to hold units until it could check each maker's. Waiting costs little: once one batch is unlearned, the horizon is the lane's own bound anyway. |
| The committer sums up the confirmed cuts. | Receipts carry levels. | The root then needs no positions, so a member that joins there needs nothing special. |
| A revision is an increment. | Frames name it. | A sum tells only afterwards, and by then code has decoded another revision's records. |
| A laggard follows in a mode of its own, from its partner's ring of delivered input. | It runs as usual, from the senders' rings. | There is no second way to run a batch, no switch back, and no gap in its kept shuffle buffers. The price is a ring that lasts about 8 s of the main job on 256 workers and not 50, and a laggard that reads the source and relays for nobody. |
| A newcomer gets a copy-on-write snapshot. | Rounds of `Lane.copy`, and a last one at rest. | A table has room for one copy-on-write saver, and checkpoints hold it. A paced job is at rest before each close. The last round scans the place's state, which has not been measured on large state. |
| A member finishes committed batches before it answers a stop. | Not built. | A stop comes at least a store, a tree and a write after the quicker partner's batch. A member that is later than that joins again. |
| A member reports a basis that differs when it meets one. | Members also compare bases along the tree while nothing commits. | A misled member may see no second round where another does. Both then wait, and neither looks at a frame. Seed 7,289 hung so, once the leader had dropped the guesser without a new attempt. |
| (not reviewed) large frames | A piece names its member and its frame's time. A stalled copy is replaced by the partner's, and never completed from it. | Partners' bytes differ. |
| (not reviewed) broadcast tables | The snapshot has the lanes' copies. | They are no state, and owners send them whole only in an attempt's first batch. The first storms found it: the joiner had no rows, and sent its own again. |
| (overlooked) leaps of a carry through the root | A paired job exchanges every batch. | Partners may foresee different next inputs, and two roots would then name different batches. |

## Hedging

Our first hedge asked the late sender's partner. On 248 machines the three most blamed workers were then exactly the partners of the three slowest. One sent 23.7 MB a second against a median of 9.3, and had no idle time.
A frame is for a place, so the receiver's own partner has a copy too. Now that one is asked first, and passes on a lone member's frames unasked. The extra bytes are the same, but are spread over all receivers, for one more link.
A laggard's asks no longer make anybody send twice from then on. In the simulator a member whose partner stands still sends under 1.3 times its usual bytes.

On 248 machines each fault of ten workers also made about 14 batches late at its onset, by 600 to 800 ms. Our guess is the wait before a hedge, which grew with a sender's usual lag to 160 ms, and is paid in each of four hops in turn.
It is now 40 ms at most, if no more than a third of the hop's frames lack. So that senders who are both slow do not double the bytes, a relay lasts for a second only if the partner had the frame when it was asked.

With both changes, on 248 machines at 1.65 million a second, ten stalls every 2 s made 0 of 320 batches late, where the first hedge had 17 and twins 77. That is one run each, and other changes came between them, so it does not say what each gains.
Ten frozen or killed workers still made 44 and 64 batches late. Those began with the joins, and lasted as long, so **a join's cost is the next thing to lower.**

## In the simulator

One run each, with seed 1. Times are ms from close to commit. The simulator has no long stalls and no cold code.

`--drill calm,stalls,backlog,surge --workers 100 --rate 2000000 --twin OFF --spread all --seconds 5 --cards 20000000`:

| frames | calm p50, p99 | p99 while links stall | catch-up after 4 s, in ms | messages a batch in it |
| --- | --- | --- | --- | --- |
| by vote | 55, 70 | 220 | 929 | 1,313 |
| by mark, one range under way | 54, 72 | 169 | 897 | 1,393 |
| two | 54, 72 | 162 | 995 | 1,416 |
| **three** | 54, 72 | 162 | 991 | 1,385 |

So marks gain only where a link stalls, and most of that without a second range. We had expected more of several ranges: a batch here ends before the next closes, so they seldom overlap.

`--drill calm,freeze,pause_ten,kill,return,stalls --workers 100 --rate 1500000 --seconds 5 --cards 20000000`, with the first hedge:

| | calm p50, p99 | messages and MB a batch | worst after a freeze, a kill, a return | p99 while links stall |
| --- | --- | --- | --- | --- |
| twins | 43, 55 | 2,330 and 45 | 56, 59, 56 | 72 |
| hedged pairs | 46, 57 | 3,303 and 43 | 60, 62, 67 | 72 |
| eager pairs | 53, 59 | 5,502 and 79 | 67, 63, 66 | 63 |

All three were late when ten of the 100 stalled at once. With 48 pairs, ten by lot often include a whole one, so that drill needs 600 workers to say anything.
Hedged pairs have about ten messages more for each worker and batch than twins. Receipts and news go to both members, and partners exchange digests and blocks' names. We have not counted the rest.

## What the tests can tell

`testing/sim/run --pairs` ran seeds 0 to 59, 1,000 to 1,099, 5,000 to 5,399 and 7,000 to 7,299, at various commits, and after the mends 9,000 to 9,299, which all passed. No judge saw anything wrong committed or verified. Five failed: 5,180 crashed a worker that put one name twice, 7,257 and 7,289 are in the table above,
and in 5,338 and 7,022 a sink stopped taking committed batches. [The latter](../bugs/R6-a-manifest-sealed-twice.md) had sealed a batch twice. The comparison of bases during a standstill has no test but the storms.

| with this broken on purpose | what fails |
| --- | --- |
| no levels | the wrong guesses: partners' digests differ |
| increments in place of levels | the wrong guesses: a wrong commit |
| no comparison with the committed basis | the wrong guesses: `MemberJudge` finds verified state that differs |
| partners split differently | the guard, in the first batch in which they do |
| `Horizon` trusts every carry | nothing in the simulator's directed tests; only `HorizonTest` covers it |

`MemberJudge` compares digests of each write, and not the state itself. So a wrong copy shows only once a batch touches the wrong key.
