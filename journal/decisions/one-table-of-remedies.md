# One table of remedies

**The problem.** A job had [one measure of lag](lag.md), but seven classes each drew their own conclusions from six of its flags. `AttemptSupervisor` kept its state in flags too.

**What was built.** `Lag.allows(Remedy)` is the one table, over one `Trend` in place of three flags. An attempt's phases answer for themselves. `PlacementReview` and `LoadExcuse` are split off. `LayersTest` fails on any circle among the
coordinator's files. Two were left, and it found two new ones at once.

| | before | after |
| --- | --- | --- |
| `AttemptSupervisor` | 610 lines | 492 |
| `SlowWorkers` | 234 | 182, and 61 in `LoadExcuse` |
| `Lag` | 140 | 144, and 23 in `Remedy` |
| constants for twins, lag, stragglers, failures, recovery and balance | 125 | 123 |

**It did not remove code.** The table's commit adds 61 lines, and that of [the repair](twin-repair.md) and the phases about 480. Two special cases went: a lower limit for a slow worker while the job is on time, and the wait of [N502](../bugs/N502-wait-after-an-outage.md).

## What would not go

| rule | why it stays |
| --- | --- |
| In a backlog, a load that has excused a worker does so for 10 s. | Removed, and `aWorkerThatIsSlowerThanOthersStays` failed. |
| An overloaded job gives a silent worker more pings. | A pause of the whole JVM gives no sign of work, and `aWorkerThatStallsInABacklogStays` demands that it is outlasted. It is now a row of the table. |
| `StarvedWorkers`' two limits | With one, a worker near it would come and go. Not tried. |
| A publisher reminds its gatherers every 0.8 s. | It is the only repeat of a lost request, and renews the lease on their work. [The other ways](../bugs/N570-sinks-that-stood-still.md) lose a bound. Not tried. |

We also tried a new row: no rearranging while a backlog falls. In eight drills of [N552](../bugs/N552-freeze-after-a-widening.md) the mean catch-up was 3.9 s with it and 3.6 s without, and it would keep late workers out after an outage. It was dropped.

## The invariants, against the code

| while a job is behind | holds? |
| --- | --- |
| No twin starts, and no workers are held back for one. | None starts. Its half is held back until the job has lost ground for 2 s, or been late for 8, since most catch-ups end sooner than half of the state would move. |
| Busy is not dead or slow. | Yes, for up to 4 s of one task. |
| A worker that returns keeps its state. | **Only if nothing was committed meanwhile,** or its twin's repair has not begun. Otherwise its key groups have been rebuilt elsewhere. |
| Checkpoints still count. | Yes. One is put off by 5 s at most, and written flat out once it is overdue. |
| Bulk transfers yield. | Checkpoints and the repair of blocks slow down, and a loading twin ends. **Copies ahead of a move do not yield,** beyond their half of a lane. |
| Nobody asks for a frame that is merely late. | Yes. |
