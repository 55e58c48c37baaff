# Pairs: a review of what was built

The code departs from [the invariants](pairs.md), as that entry and [the control side's](pairs-control.md) list. Someone who wrote none of it read it for losses and wrong answers, and tried each suspicion in the simulator.
It found three wrong answers, a stop of checkpoints and a crash of a job's supervisor. All are fixed, each with a test that fails without its fix. About 1,200 storms had met only one of them, and that was taken for a stop.

| departure | suspicion | verdict |
| --- | --- | --- |
| Two committers, with news outside the head | A root passes over batches on its partner's word, and takes the gap for empty batches, with stale cuts. | Not real, by reading. `partnersDone` holds the maker until it has followed the log, and no other news reaches a root. |
| | Two firsts edit the head from different views. | Not real, by reading. Each write is conditional, and any edit by the other drops those that wait. |
| | A second keeps an order that is out of date. | **[Real](../bugs/R6-an-order-that-was-carried-out.md).** |
| Members are not stored | A member has a role that the leader would have taken from it. | **[Real](../bugs/R6-a-manifest-sealed-twice.md)** for a first that joins anew. Nothing else that we read leans on the list. |
| The first alone saves a checkpoint | A joiner's delta lacks removals, or does not fit a base by another member. | Not real: `PairedStorageTest` restarts from such a checkpoint, and restores each description in its archive. |
| A checkpoint waits only for live members' puts | Output is lost with a dropped member. | No worse than without pairs, by reading. A named block is durable on two holders, and repair makes the third copy. |
| The running digest is not checked | A wrong copy of state is saved. | Open in principle. Partners would differ only once a batch touches that key, and not at all if the giver is gone by then. We found no way to make a wrong copy but the one below. |
| The second names its partner's block | Equal digests hide a difference. | **[Real](../bugs/R6-a-wrong-guessers-block.md):** the order. |
| Upgrades | A member that has run on with the old code passes for a right one. | **[Real](../bugs/R6-old-code-state-after-an-upgrade.md)** once it has halted. Its frames, carries and manifests are all refused, by reading. |
| Shadows and promotion | Partners keep the live job's old state. | Not real: a shadow has no pairs, and the live job's partners join anew. But a place could [have too few lanes](../bugs/R6-a-place-with-too-few-lanes.md). |
| Recomputing lost output | Blocks by second members and joiners are not matched with their places. | Not real: `PairedStorageTest` loses all of them. |
| Pairs are switched off in mid-job | Both partners' kept buffers are replayed. | Not real, by reading: a key group's batches are covered exactly once. |

## What the real ones have in common

Each was a thing that was true when it was written down, and was looked at later: a manifest called new, a revision that is looked up afterwards, an order in late news, a number of lanes from the last attempt.
Where a conditional write or the basis decides, we found nothing. Storms miss these, since each needs two or three events within one batch, and three of the five need a frozen leader or a lost message of one kind.

## Not shown

- A join's pieces do not name the copy that they belong to. Suppose that a giver begins anew while nothing commits, and its first snapshot arrives after the new pieces. The joiner could then take changes of the next batch for state at the snapshot's.
  We thought that this needs messages of one link to pass each other. [It does not](../bugs/R6-a-second-copy-passes-for-a-snapshot.md), and is mended.
- `MemberJudge` compares the digests of writes, and not state, so storms would see a wrong copy only through a later row.
- No real processes were run for this review, and `takt export` was tried only as the simulator's archives use it.

## The storms

With pairs, seeds 4,200,000 to 4,200,479 ran on four commits from e53e70ba to 5de52444, and 4,300,000 to 4,300,069 on d5eaa9bc. One of the 550 failed, for [a backlog of wrong guesses](../bugs/R6-a-backlog-of-wrong-guesses.md), which is not a matter of pairs.
Of 48 storms that promote the shadow of a paired job, two failed for the lanes. Six more were broken off by a build that replaced their classes. All eight pass on d5eaa9bc, though a seed's storm shifts between commits.
