# With pairs, a member could join with state of later batches

**How it showed.** [The review of pairs](../decisions/pairs-review.md#not-shown) suspected it, and a directed test has shown it. A member with two lanes joined at batch 25, while one lane had the state after later batches. It ran those again, and the sound job failed as not deterministic.
Only the partner's digests stood between that and wrong rows, and nothing waits for those. We have not made a wrong commit.

**Cause.** A round's piece names the last verified batch, and may have later changes. A snapshot's piece has exactly its batch. The joiner tells them apart by the batch alone.
A giver that hears no ask for 2 s drops its copy, and begins anew at the next ask. If nothing was committed meanwhile, the new pieces name the snapshot's batch. A lane that had loaded its part of the snapshot then loaded them, while a slower lane kept the join open. No message has to pass another.

The same test first met a second defect. The end of a join released the pieces that waited, and left them in their lane's queue. That lane then began to load one, and the worker met an error.

**Fix.** After it has sent a snapshot, a giver begins no copy for the same ask until a later batch is verified. Queues are emptied as their pieces are released.
A number in each piece would also do, but pieces serve moves too, which need none.

**Test.** `RestartedCopyTest` fails without either change.
