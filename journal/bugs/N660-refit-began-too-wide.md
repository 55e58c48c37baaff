# N660: the refit began on too many workers, and paused to leave some out

**How it showed.** An iteration of the refit took 3.72 ms on 16 cores, where 721f7938 took 3.38.

**Cause.** We expected a longer path through the [fused pipeline](../decisions/fused-batches.md). Profiles of both showed none: lanes took 2.65 and 2.62 cores, and loops 0.77 and 0.70. The mean is made by the job's start, in both versions.
These are ms an iteration for each 200, with 4 workers of 4 lanes, on an AMD EPYC with Java 25:

| | | | | | | | | | | | last 1,700 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 721f7938 | 7.9 | 5.4 | **9.3** | 3.7 | 2.2 | 2.0 | 3.0 | 2.6 | 1.8 | 1.6 | 3.40 |
| d0f25d2f | 8.1 | 6.2 | **9.8** | 3.8 | 3.0 | 2.9 | 2.2 | 2.2 | 2.4 | 2.0 | 3.74 |
| on one worker | 3.4 | 2.4 | 2.0 | 2.2 | 2.2 | 2.0 | 2.0 | 2.2 | 2.8 | 2.2 | 2.22 |

- An iterative job began on at least six workers. Each compiled it for itself, which took 2.8 to 4.1 cores: more than the lanes.
- After 3 s the coordinator found the lanes mostly idle, and moved half of the state away, with cold code. That is the bold second. Only 8 of the 16 lanes had much work in the profiles.

The warm iterations of d0f25d2f still look 0.3 ms slower than the release's. That is within what two runs of one build differ by, and was not traced.
On one worker the two are level: 4.60, 4.87 and 4.53 ms against the release's 4.37, 5.26 and 5.06, in turn on 4 busy cores.

## Options

One run each, two at a time on the halves of one machine, so all are slower than above.

| | ms |
| --- | --- |
| `--spread all`, so no move | 5.5 |
| and compilers at the lowest priority | 4.8 |
| or the engine and Netty kept from the optimizing compiler, which [slows long jobs](../decisions/need-and-room.md) | 4.6 |
| both, and no checkpoint, beside the last row's light run | 3.5 |
| `--spread 2` | 5.1 |
| **`--spread 1`** | **2.5** |

**Fix.** An iterative job begins with a lane for each 250,000 records, or for each 20,000 of one iteration if that gives more. There is no least number of workers.

The first try counted only the kept records. A job of 900,000 in three slices then began on one worker too, and took 49 ms an iteration in place of 31, since it widened late and with a pause. It now begins on all four, and was not timed again.

Six workers had been a guard against code that is costly however few its records. Such a job widened only once its lanes were 80% busy, which uneven stages never are. The model took all waiting for the cost of more workers.
It now counts at most 3 ms a worker as that, so one worker gets company once its mean lane works 12 ms an iteration.

**Result.** With the first try, which begins this refit as the fix does, three runs in turn took 3.96, 2.60 and 2.22 ms against 5.82, 3.15 and 3.30. In the last two pairs the workers used 6 cores in place of 11.6. With 2.5 million records, on three workers, 8.1 against 8.4.

**Cost.** A job with few records and costly code runs narrow for its first 5 s, and then pauses once. Once all is compiled, two workers are a little quicker for this refit than one, and it does not find that out.

**Tests.** `SpreadTest.anIterativeJobWithFewRecordsStartsOnFewWorkersAndKeyGroups` and `NeedTest.longIterationsWidenEvenIfUnevenLanesMostlyWait`.
