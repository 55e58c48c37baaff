# Long batches and frequent attempts starved checkpoints (D2)

**Found by** the independent tests of the core and under stress, at c9991584.

**How it showed.**

- With `--batch 1d` on a topic that keeps a week, a job had no checkpoint on day 10. One worker's restart then lost its state for good.
- With `--batch 1s --checkpoint 5s` and a `set` every 8 s, it had none after 100 s. After a restart each value began the replay anew, and nothing was committed any more.
- A worker in a crash loop did the same to `--batch 2s`.

**Cause.** A checkpoint can only be ordered where no worker has been, which is the far end of the window. That was at least 12 batches, however long those are,
and twins rounded it up to 16. An order whose batch was not committed ended with its attempt.

**Fix.**

| part | what it mends |
| --- | --- |
| The window is bounded in time: by the batches that close within 1.2 s, by a quarter of the gap, and by as much work. | Long batches, an iterative job's paced load, and heavy batches without a clock. With a window of one, a checkpoint is of the batch that was just committed. |
| A checkpoint is due if it would be late at the *next* close. | With `--batch 1d --checkpoint 1d`, a commit that came a millisecond sooner than the last put it off by a day. |
| Twins' alignment shrinks as batches grow. | 16 days with twins. |
| Workers run nothing before the committer's first news. It orders an overdue checkpoint at the committed batch first, after any replay. | Attempts that come more often than the window is long. Such an order outlasts its attempt at once. |
| Once a job has caught up, the age of the checkpoint's input counts too. While an order is open, a long batch is let in only 1.2 s before its close. | A week's backlog of daily batches, after which the job would need week-old input for another day. |
| A checkpoint that follows a missed one is written flat out. | A first twin that ends takes its paced checkpoint with it, and could do so every time. |
| A `set` waits up to 10 s for a rebuild that is under way. | With fresh checkpoints, a value every second still kept a replay of 2 s from ever ending. |
| A submit wants `retention.ms` of three times the longer of `--batch` and `--checkpoint`. Sources learn that from `SourceContext.rereadMs`. | The older checkpoint lies up to two gaps back. |

**Options that lost.**

- *The leader puts the order into the starts.* That saves a hop, but what a layer builds on depends on workers' memory and their doubts of disks, which only the committer has. The policy would have been written twice.
- *Order by the clock, since no worker can run a batch that has not closed.* A worker whose clock is ahead can, and its checkpoint would be wrong.
- *Keep an uncommitted order across attempts.* That leaves long batches as they were.

**A wrong guess.** A short window and a checkpoint at the attempt's start seemed to be all. The test with a value every second then stood at batch 130 for good: the replay starved as the checkpoint had.

**What the independent test of the fix found.** With 8 MB of state and all its key groups lost every 8 s, no checkpoint counted for two minutes. The rule for a missed one held only for a job that was on time, which none is after a replay.
It now also holds for an attempt's first order (`norDoAllWorkersOfALargerState`). With twins and a `set` every 4 s, one still counts only about every 55 s, since each `set` drops the paced one. That is open.

**Cost.**

- Each attempt's first batch waits for one message down the tree. If a checkpoint is overdue, survivors also run no batch ahead during the replay.
- With `--checkpoint` under 4.8 s, or batches of over about 0.1 to 0.45 s of work, fewer batches overlap. That was not timed on real machines. With the simulated disks of
  [N691](N691-slow-disks.md) and `--checkpoint 2s`, 8 seeds took 40 to 44 s. Before, five took 34 to 40 s, and three left a worker out and took about 70.
  On disks a third slower still, 7 of 8 left one out, against 3 of 8.
- A `set` during a rebuild is answered up to 10 s later. That doubles with each rebuild that it has cut short, so that a long one ends too.
- Some submits that were taken now need a longer retention, or `accept=retention.ms`.
- `AttemptStart` has a new component. Below level 5, attempts begin and twins align as before.

**Tests.** `CheckpointGapTest` and `KafkaJobsTest.theInputMustOutlastThreeCheckpoints`. Of the former's 24 cases, 22 fail without the fix.
