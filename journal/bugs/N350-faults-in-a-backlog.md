# Faults in a backlog (N350 to N355)

**How they showed.** [One measure of lag](../decisions/lag.md) makes the coordinator patient with a job that is behind. To see what that hides, eight simulated workers, a third busy, met each of 11 faults:
on time, 1 s after a kill, after 4 s without their source, after 12 s of overload, and under a new leader in a backlog. Each ran once on the code before that change and once after it.

Seconds to catch up. "Never" is the end of the run, after 25 s.

| before the fault | fault | before `Lag` | with it | now |
| --- | --- | --- | --- | --- |
| on time | stands still for 1.8 s in 2 | never | never | 15.9 |
| on time | 1.5 s in 2.2 | 10.5 | 10.4 | 15.9 |
| a kill | 1.8 s in 2 | 13.0 | never | left out, but still 1.2 s behind at the end |
| overload | 1.8 s in 2 | never | never | 18.3 |
| overload | 1.5 s in 2.2 | 13.9 | never | 15.9 |
| a new leader | 1.5 s in 2.2 | 14.0 | never | 9.3 |
| on time | cannot send to its peers | 22.8 | 22.8 | 4.3 |
| overload | the same | 22.9 | never | 14.1 |
| overload | frozen | 7.9 | 12.5 | not run again |
| a new leader | frozen | 5.2 | 10.1 | not run again |
| no source | cut off from its peers | 8.1 | 12.0 | over 10 |

A slow disk and one cut link cost at most 1.3 s more than before.

## N350: a worker with long pauses was never left out

A backlog gives a silent worker 2 s, and asks for pauses in 7 of 10 seconds. But the evidence counted reports, and a worker that stands still sends none: with pauses of 1.8 s it could reach 5.
The job then ran a tenth of the time, for ever. A report now counts for the time that its pause covers, except the first, so that one long pause convicts nobody.

That alone mended four of the eight cases with such pauses. In two others the next pause held the report up, and two pauses were reported as one. A pause of 1 s or more is now reported at once.

Test: `BacklogTest.aWorkerThatKeepsPausingInABacklogIsLeftOut`.

## N351: an outage cost the twin for 10 minutes

A source that was away for 4 s made the lag grow, which counted as an overload. The twin ended, even with `--twin on`, and the move made the catch-up 3.7 s in place of 1.9.
Now a sample in which commits stood still shows no overload, and a backlog's first standstill does not count towards its 8 s. Later ones do, or batches that each take seconds would get no help.

We first tried to tell an outage by idle lanes. The twin still did not return, since a long outage used up the 8 s, and the way back waits for a pause that is worth it.

Tests: `BacklogTest.aSourceThatWasAwayCostsNoTwin`, `LagTest`.

## N352: a large cluster's leader took old news for an overload

Found by reading. Above 250 workers, heartbeats are further apart than a sample of 2 s. So a sample could begin and end with the same report, and "the lag has not fallen" would end the twins after any recovery.
Where heartbeats are over 0.5 s apart, a committer now reports twice a second while it is late, and once more when it is not. The loss of the twins itself was not reproduced.

Test: `BacklogTest.aLargeClustersLeaderHearsOfALagTwiceASecond`.

## N353: a worker that could not send to its peers kept coming back

Before it returns, a worker is pinged through a peer. It answered directly, so only the way in was tested. It came back after 4, 8 and 16 s, and stalled the job each time.
A job that needs all workers even gave it key groups at once, so each return cost a rebuild. The answer now goes back through that peer.

Test: `BacklogTest.aWorkerThatCannotSendToItsPeersIsNotTakenBack`.

## Left open

- **N354.** In a backlog, a worker that is frozen or cut off is found 2 to 3 s later: the wait before a frame is asked for and the longer pings add up. The catch-up grows by 4 to 5 s.
  The patience is there for real machines that run flat out, so the simulator cannot tell how much of it is needed.
- **N355.** A worker with pauses of over a second is found dead, answers, and is taken back, twice. Each such verdict raises the patience, and only then do its pauses count. A quarantine after the second verdict was not tried.
- A worker that was 20 times slower was not left out within 25 s where only 2 of its 32 key groups had any cost, since that looks like a hot key. It was the same before. With a cost in all of them it took 9.1 s.
