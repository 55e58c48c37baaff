# One measure of lag (O2)

**How it showed.** On 600 machines a job fell 70 s behind, and 55 s of that were its own remedies. On 16 simulated workers, two of five surges left a lag that
outlasted them by over 10 s. [The manual](../../docs/overload.md) has the rules that came of this.

**Cause.** Each remedy had its own idea of lateness, mostly "for how long has this attempt been late". A restart set that to zero, so a job that was 37 s behind
counted as in step, started a twin, and kept half of its workers for it. And each detector took the signs of load for those of a fault.

## What was built

The committer reports the lag itself, and before its first heartbeat the coordinator works it out from the log's head. `Lag` belongs to the job, and judges it. It replaces
`TwinTuning.LATE_MS`, `LATE_AT_FIRST_MS` and `IN_STEP_MS`, `BalanceTuning.CATCH_UP_MS`, and the time at which `TwinHalves` took an attempt for settled. It did not make the code shorter:
it has three numbers of its own, and telling busy from slow took more rules than it removed.

| when does a job get all its workers? | verdict |
| --- | --- |
| As soon as it is behind. | Not built. Every recovery is behind for seconds, and would move half of all state in the middle of its catch-up. |
| At a lag of 8 s. | Not built. A surge at 60% of the capacity would need 20 s to get there. |
| When a sample of 2 s begins behind, and ends no better. | Built. The other half came 7.1 s into the surge of seed 3. |
| **When it ends behind, and no better,** with no wait for the links of workers that have long been up. | 3.6 s. |

## Wrong guesses

- **That busy workers were evicted because the backlog was charged to them.** With that charge gone, seeds 3 and 5 evicted the same workers. They were on slow VMs, where
  a key group cost 2.05 to 2.3 times the usual, and the limit was 2. A job that is late needs such a worker, so its limit is now 3.
- **That a backlog ends at a lag of 1 s.** Its evidence then convicted two workers just as the job was catching up, and the rebuild of everything put it 5 s behind again.
- **That a load can be judged by one sample.** It is looked at four times a second, so a long backlog sooner or later has a sample that convicts. We think that this evicted the busiest of 64 workers.
- **That a job with no promise to lose should move key groups at once.** With one worker 200 times slower, the move came before the eviction, waited for that worker, and erased the evidence: 25 s to catch up.
  Moves now wait for a suspect.
- **That comers get their share.** In a real run of 16 workers, eight joined with no key group and waited 11 s for some. An earlier move had probably bound all holders to partners. Comers that a job needs now ignore partners.

## Measurements

Single runs of the simulator, with the options of `OverloadTest.aSurgeLeavesNoLag`. Seconds to catch up after the surge:

| | seed 3 | seed 4 | seed 5 |
| --- | --- | --- | --- |
| before | over 10 | 1.8 | over 10 |
| one lag, alone | over 10 | 1.8 | over 10 |
| and patience with the busy, and no backlog in a worker's charge | over 10 | 1.8 | over 10 |
| and patient asks | 5.4, with an eviction | 1.5 | over 10, with an eviction |
| and a limit of 3, and busy loops are no pauses | over 10 | 0.6 | 8.0 |
| and the quicker verdict | 7.9 | 0.6 | over 10, with two evictions |
| and a backlog's evidence ends with it | 7.9 | | 8.1 |
| and none is evicted while the lag falls | 7.9 | 0.6 | 8.1 |

In the end seeds 1 to 8 catch up in 5.6, 0.2, 7.9, 0.6, 8.1, 5.9, 3.3 and 3.4 s, with no eviction. Seeds 3 to 6 were tuned on. Seed 1 took 4.3 s before.
These surges have no death, so patience cannot show in them. On 64 workers it spared a 2 s freeze its rebuild of 6 s.

On 16 workers at 500,000 a second without twins, a kill, a freeze, a cut and a stutter took 0, 1.3, 1.5 and 7.7 s before, and 0, 1.3, 1.4 and 7.5 s after.

On real processes, 64 one-core workers shared 16 vCPUs of a quiet AMD EPYC machine, on Java 25. The synthetic log ran at 1 million a second, and for 20 s at 12 million with 5% on one merchant, while a worker froze for 2 s in every 9.
Three runs each in turn, of one seed, with every digest right:

| | 721f7938 | bc494060 |
| --- | --- | --- |
| behind at worst | 53.5, 37.7, 41.2 s | 36.1, 23.3, 27.8 s |
| late batches of the last 200 | 200, 3, 131 | 0, 0, 0 |
| behind 30 s after the start, before the surge | 20.0, 0.2, 0.1 s | 13.5, 4.9, 5.6 s |

**The goal of 10 s is missed,** and the start is worse in two runs of three. The workers took 15.7 cores before the surge in both builds, so it is their number that must change. We had expected the new build to recover more slowly, as it
does in the simulator. These runs came before [the fixes of N350 to N353](../bugs/N350-faults-in-a-backlog.md), and have all other changes since 721f7938 in them.

On 16 of those vCPUs with Java 17, a refit's iteration took 3.89, 3.73 and 3.17 ms before, and 3.11, 3.29 and 3.22 ms at 7ac23961. The unpaced rate was 24.4 million a second in both, in the one pair of three whose check ended in time.

Seed 3 is quicker without its slow VM than with it, so keeping a worker is not always a gain.

## Left open

- On 64 simulated workers that share 16 cores, a surge to 12 million is 21.5 s behind at worst, as before. 31 s after it the lag is 14.6 s, where it was 9.1, although nobody is evicted.
  All cores are busy with bytes and packets, and the other half's workers only add to those. That needs the choice of how many compute.
- A loss of the owner of a split key rebuilds all key groups, which makes each wrong eviction cost 5 to 11 s.
- A rebuild's and a twin's fetches are not throttled. A worker that is declared dead still loses its key groups to the next attempt.
- The wait before returned workers are taken in has no test of its own. Nor has the difference between a busy loop and a pause.
