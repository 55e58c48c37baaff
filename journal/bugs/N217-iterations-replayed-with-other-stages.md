# N217: an accepted replay ran iterations with code of another number of stages

**How it showed.** A tester of the core cancelled an iterative job, upgraded it to code with one more `mapBlocks`, and resumed it with `--accept-replay`. The replay left out the last stage, and 203 of 300 models were wrong. With one fewer, the job failed at each resume.

**Cause.** The new code replays only if it has as many stages as the old. A job's record had only the stages of its first batch, which in an iterative job is the load.

**Fix.** The record has an iteration's stages too, and they must be as many as the commit log shows for the last iteration. Otherwise the old code replays.

The first fix compared the two records, and took an earlier release's unknown stages for different ones. A tester showed that such a job's broken code then replayed, where ef2796fd used the mended one, and the job finished with wrong models.

**Cost.** The resume reads the last commit. If an earlier release took the upgrade that waits, it is refused until that upgrade is repeated.

**Tests.** `IterationReplayTest` and `ReplayingCodeTest`.
