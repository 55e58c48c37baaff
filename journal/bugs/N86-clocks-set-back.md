# N86 to N90: times that were compared across a correction of the clocks

All nodes run with clocks that are ahead. The clocks are put right, and the coordinators or all nodes restart. Stored stamps then lie in the future.
A review of the code suspected N86 to N88 and N90 after [N10](N10-standstill-after-a-correction.md). N89 came from listing every use of the cluster's time. The simulator showed each.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| N86 | A stopped job lost its state for good to three losses of three disks, minutes apart. A running job kept a checkpoint that may have lost all copies. | A checkpoint was checked, or replaced, only if its stamp lay before the loss. | A checkpoint stores the version of the roster under which it was ordered, and is compared with the version that showed the loss. |
| N87 | After a crash that outlasted a sink's memory, the job did not wait for `accept_repeats`, so rows could come twice. | Rows with a stamp in the future counted as too new to have been written and forgotten. | No stamp counts any more; see [N124](N124-forgotten-at-once.md). |
| N88 | An unpaced job, or one with a backlog, took no checkpoint for as long as the clock had been ahead. | The gap since the last one was negative. | The gap runs on the monotonic clock. A stored stamp that lies ahead counts as old. |
| N89 | Such a job's output did not expire either, so its disks would fill. | Retention stopped at the first batch that had not expired. | It looks past stamps that lie ahead. Their batches go with the next one that expires. |
| N90 | A job waited for a worker that had lost its source before the correction, and did not go on without it. | The worker's complaint began in the future, so it never lasted long enough. | A worker times its waits by the monotonic clock, and converts when it reports. |

| option | why not |
| --- | --- |
| N86: doubt a checkpoint whose stamp lies ahead | A paced job waits until the time has passed its stamps, and a loss during that wait would be forgotten. |
| N87: distrust only stamps that lie ahead, or record in the lease how far the time was set back | If the clocks were ahead by as long as the outage lasted, nothing shows. The test has that case. |
| N89: let any expired batch take all earlier ones with it | An earlier release may have stamped a batch with a clock that was behind. |

## Every use of the cluster's time

Within one leader's term the time moves only ahead, once it is set, and no worker is heard before that. A worker's can move back at a new epoch.

| place | what it does with the time | after a correction |
| --- | --- | --- |
| `SideMirrors`, `CheckpointPolicy`, `LogAppender`, `Retention`, `WaitReasons` | See above. | Fixed. |
| `OutageCopies`, `Punctuality`, the looks of `LogAppender` | Durations on a worker | Now by the monotonic clock. No failure was shown. |
| `CheckpointTaker` | The time left for a write | Now at most the whole allowance. No failure was shown. |
| `Exclusions`, `SlowWorkers`, `GroupPlanner`, `Balancer` | Durations within a term | A step ahead ends an exclusion early, or spoils one estimate. |
| `FrameTransport`, `FrameOutbox`, `LogWriter`'s holdup | A frame's or a commit's time on the way | One sample is wrong. A frame is sent again by the monotonic clock in any case. |
| `CheckpointPolicy`'s hold for a lagging sink | The age of the held checkpoint | The input is held longer, until the sink has caught up. |
| `Spread` | Orders jobs by their submits | Jobs prefer other workers. |
| `BatchSchedule`, `EmptyBatches`, `OutputGate`, `TwinStoreDelay`, `LiveUpgrade`, `SourceWatch`, `AttemptSupervisor` | When a paced batch closes | That is the cluster's time by definition. The job waits for it, and says so. |

**Cost.** The head's version 3 has one more field in each checkpoint, and protocol 3 one more in an attempt's start and in a checkpoint's order.
Output that is stamped ahead, and that no later batch follows, stays until the time has passed it
or the job is deleted. Nothing was timed.

**Tests.** `ClockSetBackTest`, and `OneSideTest.aStoppedJobOutlastsLossesInTurnAfterTheClocksWereSetBack`.
