# A checkpoint's start made a batch late on crowded cores

Found by `CrowdedCoresTest.aRestartMakesNoBatchLate`, whose worst latency went from 361 ms to 399 with the fix of [D2](R4-D2-checkpoints-starved.md), and then to 401.

**A wrong guess.** D2 has each attempt wait for the committer's first news, and the attempts of that run do begin about 40 ms later. Sparing planned moves that wait left the 401 as it was.

**The cause.** The worst batch was the third after a checkpoint's, long before the restart. Those batches copy all that they change, and the scan ran at its full pace beside them until a batch was 160 ms overdue. D2 had only moved that checkpoint by one batch.

| option | worst ms with that seed | mean and worst of 8 seeds | |
| --- | --- | --- | --- |
| as it was | 401 | 338, 401 | |
| never fewer than 12 batches in the window, as before D2 | 401 | 338, 401 | |
| begin the scan 160 ms later | 307 | 343, 389 | It passes by chance, and gains nothing. |
| give way from 120 ms | 307 | 345, 445 | |
| begin at half the pace | 303 | 331, 399 | |
| **begin at a quarter of the pace** | 327 | 314, 359 | chosen |

`Slowdown` already quickens a checkpoint while batches are on time, so only its first value changes. The gain is about as large as the spread between seeds, and the test's other case went from 224 ms to 294.

**The cost.** A paced checkpoint counts later, by at most the 8 s after which it is written flat out, so a loss can have more to replay. The simulator's tests of gaps and of catching up pass. It was not timed on real machines.
