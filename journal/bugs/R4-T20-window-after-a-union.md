# A window after a union of a shuffled and an unshuffled stream fails the job whenever it is behind

**Found by** the independent test of the core, at c9991584.

**How it showed.** A sound job failed with `DamagedDataException: A watermark is damaged, or of a version unknown to this release`, and every `resume` failed at the same
batch. Seen in 2 of 2 runs after a restart and 2 of 2 with defaults; control, with both streams shuffled, 0 of 1.

**To reproduce.** Run `a.keyBy(..).map(..).union(b).keyBy(..).window(..)` on event time, where `b` has had no shuffle. With `--batch 1s` it runs until the first backlog,
as after a restart of the workers. With the default batch it failed at its start. A keyed step on `b` avoids it.

**Cause.** `Flow.union` gives the result the later of the two stages, but opens the following steps in each side's own stage. `WindowedFlow` sets
`takesSuspects` by `input.isUnshuffled()`, so stage 0 gets a `WindowStep` and no `EarlyWindowStep`. That reads the carry, which is `Step.UNKNOWN_CARRY` once stage 0 runs
ahead (`CarryChain.step`).

**Fix.** A job's definition notes whether stage 0 reads the carry, and such a job does not run ahead. Its batches wait for their carries, as those of a job with one stage do.

| option | why, or why not |
| --- | --- |
| An `EarlyWindowStep` for the unshuffled side | Keeps the speed of catching up. But the late records then come a stage later, which changes stages and digests. It needs new semantics, which a job that is stuck on V4 could not reach. |
| Let `Plan.runsAhead` be false | The first idea. That flag also chose which stages give partials, and so the carries: stored batches would have replayed otherwise. |
| **Part the two meanings** | Chosen. No batch computes anything else, so jobs that have failed this way resume. |

**Cost.** Such a job catches up one batch at a time. It could not catch up at all before. `WindowStep` is the only step that reads the carry and that a union can open in stage 0.

**Test.** `RunAheadTest.aWindowAfterAUnionOfAShuffledAndAnUnshuffledStreamCatchesUp`.
