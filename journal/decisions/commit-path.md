# The commit path

**Problem.** Output must become visible every batch, exactly once and in order, on 600 workers, with the coordinator out
of the way. The first commit on which the main job ran from start to finish is tagged `first-working`: 80f9798.

## What we built

Receipts merge up the grid's own links to a committer on a worker. It appends manifests in one metastore write, which
checks the version of the job's record. Whatever finishes during one write goes into the next.

| question | choice | why |
| --- | --- | --- |
| Where is the fence? | In the job's record, which each commit checks. | If it were in the log's head, a coordinator would have to win a compare-and-set against a committer that writes a hundred times a second. We saw that on paper and did not build it. Now any change to a job fences it, and there is no second mechanism. |
| Who orders checkpoints and trims? | The committer. | Both change the head, so there is one writer, and the coordinator has nothing to do for a batch. |
| How does a worker learn of a checkpoint in time? | The order names the current end of the window. | Nobody can have run past it, and the news that raises the window carries the order. No barrier is needed. |
| How are block locations stored? | They are not. A block has a shelf, and holders follow from the roster. | Manifests are immutable, and copies move. |
| What of a write whose outcome is unknown? | It is sent again with the same conditions, and a refusal is settled by reading. | At most one try can pass. Each has its own time stamp, so the committer reads back which did. |
| Weeks of empty batches? | Receipts say when anything is next due, and the committer leaps there in one manifest. | The leap must end beyond the window, so that no worker has begun the batch after it. |

## Numbers

With `--group 1`, which waits for each commit and then for the coordinator, an empty iteration on 4 workers took 10.7 ms.
With plans sent ahead and commits behind the work it took 1.8 ms (a busy 32-core machine, one run each). Most of the gap
is the 10 ms that the committer leaves between writes of an unpaced job.

On 30 one-core machines with TLS, a batch took 32 to 42 ms at the median from its close until its commit was sent, and
the reader had it about 15 ms later.

## Output is fsynced before the commit

The other design commits first and makes lost output again from lineage. It holds only while the input and a checkpoint
before that batch exist, and a reader that has seen a batch could then wait for a rebuild to see it again. [It would
gain 13 ms](../measurements/latency-trade-offs.md#fsync-of-output-before-the-commit).

## Wrong guesses

- We planned to send each commit's news only when something had changed for a worker. Workers need it to free their undo
  logs and frames, so it goes down the tree once a write.
- A job that feeds back could at first leap only over gaps longer than the largest window, like any other. The simulator
  showed it crawling through shorter ones, one round trip each. Its root now names the next batch with the carry.
