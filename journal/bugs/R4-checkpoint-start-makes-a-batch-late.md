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

## It came back

[The dry run](../decisions/dry-run.md) moved the job's start by a few milliseconds, and the same seed took 421 ms. Checkpoints that lack room had since begun [at half of their pace](N552-freeze-after-a-widening.md#a-quicker-start-where-room-is-short), and all of this drill's do.
The copy for the move ran beside them at its full pace.

| option | worst ms with that seed | mean and worst of 9 seeds | |
| --- | --- | --- | --- |
| as it was | 421 | 378, 438 | |
| the copy is paced like a partner's | 431 | 353, 431 | A worker takes a second longer to leave. |
| that, and checkpoints begin at a third of their pace | 469 | 341, 469 | |
| that, and at a quarter | 303 | 302, 358 | It would undo the other fix. |
| a quarter for their first 700 ms only | 291 | 323, 388 | The other drill then missed its 10 s at two of three moments, where it had at one. So did 400 ms. |
| the copy is paced, down to a quarter | 425 | | |
| **the copy is paced, down to half** | 391 | 348, 391 | chosen |

**That eases it, and does not mend it.** The gain is smaller than the spread between seeds, and we chose among equals the one that passes. The worst batch is still about the fifth after a checkpoint's.
Our guess is that a checkpoint which has waited 400 ms for a lull then makes up for that at once.
