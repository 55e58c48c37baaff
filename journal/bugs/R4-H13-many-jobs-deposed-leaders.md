# About 750 idle jobs deposed one leader after the other

**Found by** the independent test under stress, at c9991584. **State:** open; fixed in part.

**How it showed.** The leader's loop took a whole core from 550 jobs on, and lost the lease at 750. The manual allows 10,000.

**Causes and fixes,** in the order in which profiles showed them. The runs had three workers of one lane, and 8 to 12 shared cores.

| cause | fix | then |
| --- | --- | --- |
| Each job listed all active jobs several times a second, and searched each heartbeat for itself. | `ActiveJobs` and `JobsById` | |
| Every event of a job sent a whole heartbeat, which the leader showed to all jobs in one turn. | A worker with many jobs gathers news for a moment. The leader shows only the latest, to 200 jobs a turn (`HeartbeatRounds`). | 2,140 jobs in 110 s |
| Each job summed the load of all others. | Sums in `JobsById` | 2,400 in 107 s |
| A new leader loaded all jobs in one turn. | One every 4 ms, those with short batches first | With 2,000 jobs, one kill still led to five leaders in 45 s. |
| Compiling thousands of jobs pauses even a leader that paces itself. | A standby waits one more look for every 50 running jobs. | One change. The ordinary job was at most 4 s behind. |

Doubling a standby's patience after each wrong suspicion would need no count of jobs. But it would slow a small cluster's takeover after a few freezes.

**Cost.** With 2,000 running jobs, a frozen leader is replaced after 12 s, not 2. A killed one is still replaced at once.

**Open.** Submits slow to about five a second at 2,400 running jobs, where the loop takes 72% of a core for reviews that each job has four times a second.
Each job also has a thread on the leader and about four on its worker. 10,000 running jobs were not reached.

**Test.** `ManyJobsTest`.
