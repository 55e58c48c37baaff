# A window after a union of a shuffled and an unshuffled stream fails the job whenever it is behind

**Found by** the independent test of the core, at c9991584. **State:** open.

**How it showed.** A sound job failed with `DamagedDataException: A watermark is damaged, or of a version unknown to this release`, and every `resume` failed at the same
batch. Seen in 2 of 2 runs after a restart and 2 of 2 with defaults; control, with both streams shuffled, 0 of 1.

**To reproduce.** Run `a.keyBy(..).map(..).union(b).keyBy(..).window(..)` on event time, where `b` has had no shuffle. With `--batch 1s` it runs until the first backlog,
as after a restart of the workers. With the default batch it failed at its start. A keyed step on `b` avoids it.

**Cause, from reading.** `Flow.union` gives the result the later of the two stages, but opens the following steps in each side's own stage. `WindowedFlow` sets
`takesSuspects` by `input.isUnshuffled()`, so stage 0 gets a `WindowStep` and no `EarlyWindowStep`. That reads the carry, which is `Step.UNKNOWN_CARRY` once stage 0 runs
ahead (`CarryChain.step`).

**A fix to consider.** Choose the step by the stage in which it is opened. More cheaply, let `Program.runsAhead` be false for such a job, which then catches up more
slowly. None was tried.

**Test.** Expected to fail: `RunAheadTest.aWindowAfterAUnionOfAShuffledAndAnUnshuffledStreamCatchesUp`.
