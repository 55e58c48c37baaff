# When a job gives up its second copy

**The problem.** On 256 machines the main job began cold on 123 workers and fell 2 s behind. It never started its twin, since that waited for no lag. Then it took all workers, and was barred from a twin for 10 minutes.
Its median worker was 15% busy. Nothing told the user any of this.

Three rules had led there, each sound for a true overload: a job that is late for 8 s needs all workers; lanes that take half of the *available* time need twice as many; and a twin that was given up waits 10 minutes.
A cold start meets the first two, since compilers take all the time that lanes leave.

## The rule

A job gives its copy up only where more workers would help. `RoomForTwo` decides that for twins and for pairs.

| case | how it is told | why |
| --- | --- | --- |
| cold code | An average lane has worked for under 10 s in all, and is under half busy. | More workers would be colder still. It excuses 10 s of lag at most. |
| one busy lane | A lane is over 60% busy, and the average one is not short of time. | Its key stays on one lane however many there are. |
| anything else that keeps it behind | as before | A slow disk or network is not in the lanes' figures, and a second copy adds to both. |

| other ways to tell cold code | why not |
| --- | --- |
| Until the job is first on time, as the failure detector does | A job on Kafka is on time with empty batches, before its load begins. |
| The first minute | The same. Work counts from when the load comes. |
| The compilers' time, in heartbeats | A starved compiler looks busy for as long as an overload lasts, and a surge sets it off too. It was [added later](#cold-workers), with the same limit on the lag. |

## The return

The wait of 10 minutes is gone. The copy returns once the job is on time, and half of the workers would have their slack, for 2 s. It is given up at twice that load, so a load that wavers moves nothing.
Only a try that fails within a minute for no measured cause puts the next off, by 1 to 10 minutes.
So does the second such try in a row for any cause: on 32 workers with Kafka, pairs were set up and given up every 30 s, and each time put the job 4 s behind.

That alone was not enough. Narrowing a job to one half is a planned move, and above about 150 workers no such pause fits, so it would have waited 15 minutes. It now counts as urgent, like relieving a saturated lane, and may make a few batches late.

In the simulator, 8 workers, two surges of 15 s in a row: the job is protected again within 15 s of each one's end, as twins and as pairs, with `auto` and `on`. Before, it was 10 minutes.
On 600 workers a heartbeat is 4.8 s and the move's price another 2.4, so 15 s is tight there. That was not measured.

**What failed.** With `--twin on` the job first got its twin back as soon as it was on time, in the middle of the surge: an attempt's restart had hidden the overload from the sample. Such a job now needs a sample that fits too, at three times the usual load.

## Cold workers

On 248 machines the rule above saved the pairs, but other remedies still struck. Cold workers were left out as slow, restarted ones caused four attempts in 6 s, and key groups left a lane that was only cold.
The job counted as cold only until it was first on time, and a worker that had just restarted never did.

So each heartbeat now says how much of its cores the worker's compilers want, and from a tenth the worker is cold (`ColdWorkers`). Both objections to that are met by one limit: nobody is cold once the lag is 10 s.
A surge that sets the compilers off does delay a move by some seconds, in which the loads would have misled it.

| remedy | for a cold worker |
| --- | --- |
| leaving it out as slow | Not for delays of the 10 s since it was last cold. Pauses still count, from 7 seconds in 10. |
| leaving it out as starved | Not while it has key groups. Hosts kept back 11% of a full core, and 2% of a half idle one. |
| relieving its lane | no |
| giving up the pairs | Not while most of the job's workers are cold, however busy their lanes are. |

Three of the four tests in `ColdStartTest` fail without it, and the fourth has the limit. A job also began on 8 of 14 workers, since the others took over 3 s to load it, and was late for 20 s while it took them in.
A heavy job now waits 12 s for such workers.

**How many workers compute.** We kept all but the slowest seventh. On 600 a lane is 3% busy and messages take 42% of a core, but half as many places send as many messages each, with twice the bytes.
On 248 machines, 2.4 times the load made a machine 59% busy in place of 42%.

## Saying so

`Protection` has three states, since an alert must tell a job that lacks its copy from one that was never to have one. Too few machines is `off` if the whole roster is too small, and `missing` if some are down.
Twins that are late together count as protected.
