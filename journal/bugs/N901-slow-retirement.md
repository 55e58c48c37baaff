# N901: a retirement had not ended after five minutes

**How it showed.** In the run of [N900](N900-failed-before-state-gave-way.md), `takt retire` had not returned after 300 s. Meanwhile other workers were declared down eight times, and jobs were catching up.
The leaving worker last logged a move of key groups after 54 s. The leader does not log which condition of `Retirements.hasHandedOver` it waits for.

**The first guess** was that each new roster starts the hand-over again. For blocks it does not. A worker forgets the confirmations of a peer that went down, but the copies stay, and are only offered again.
Five simulated block stores, all giving way to jobs, handed over 120 MB with each of 10 seeds:

| others declared down | time |
| --- | --- |
| never | 19 to 20 s |
| twice, for 3 s each | 24 s |

That experiment had no coordinator, no jobs and no new blocks.

**Likely cause.** While one of a worker's jobs is behind, `RepairPace` lets it send or take in 2 MB a second instead of 40. A hand-over shares that with the copies for each worker that is down for over 5 s.
We do not know how much the worker held, so this is not proven. The build also still had [N960](N960-busy-holders-looked-like-a-loss.md).

**Open.** It has no test. The first step is for `retire` to say what it waits for.
