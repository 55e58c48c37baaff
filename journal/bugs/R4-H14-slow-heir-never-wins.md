# H14: an heir with a slow store never took over

**Found by** the independent test of the operator's tools. A forebear with 10 ms batches wrote its description about once a second, and each of the heir's writes took 1.5 s. It lost 69 tries in 180 s.

**Cause.** The takeover is a write on condition that the description is as it was read. Nothing made the forebear pause.

| option | why, or why not |
| --- | --- |
| File the deed first, which stops the forebear | If the heir is then lost or refused, its deed makes the archive look stale for good. Some sources have no deeds. |
| Write descriptions less often | It only moves the limit, and every job's archive lags more. |
| **The heir knocks** | Chosen. After a lost race it writes the object `knock`. The owner then puts off all descriptions that nothing waits for, for two minutes at most. |

The knock decides nothing, so a lost or stale one costs only time. A forebear of the release before does not hear it: stop that job, and the heir goes on.

**Cost.** One `HEAD` before each description.

**Test.** `ArchiveRepairTest.anHeirWhoseWritesAreSlowTakesOverFromARunningJob`.
