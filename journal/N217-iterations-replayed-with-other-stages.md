# N217: an accepted replay ran iterations with code of another number of stages

**How it showed.** A tester of the core cancelled an iterative job, upgraded it to code with one more `mapBlocks`, and resumed it with `--accept-replay`. The replay left out the last stage, and 203 of 300 models were wrong. With one fewer, the job failed at each resume.

**Cause.** The new code replays only if it has as many stages as the old. A job's record had only the stages of its first batch, which in an iterative job is the load.

**Fix.** The record has an iteration's stages too, and both numbers must agree. Otherwise the old code replays.

**Cost.** If an earlier release took either revision, an iteration's stages are not known, so the old code replays. A coordinator of an earlier release draws the further stages on its status page.

**Test.** `IterationReplayTest`.
