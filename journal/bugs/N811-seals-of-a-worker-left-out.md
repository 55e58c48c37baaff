# N811: two jobs stopped after their topic of cuts was deleted

**How it showed.** Once, on a busy machine: the topic was deleted twice under two running jobs, and both failed over lost cuts. No row was wrong.
That run left no logs, and two more on three crowded cores held. So the causes below come from those two logs and from reading. Which of them struck is not known.

**A wrong guess.** Batches that run beside the write of their cuts were suspected. But a reader hands in only stored seals, and a new attempt opens at a committed position.

| cause | fix |
| --- | --- |
| Only the *next* attempt's readers handed in seals. The topic is missing for about 5 s, so the job then goes on without a worker that has waited for it: in the logs 0.5 s into that attempt. That worker's seals never arrived. A job that was one batch behind then failed. At the next deletion it handed in nothing, which failed the other. | A keeper hands in its seals as soon as it finds the topic missing or made anew. Such seals count for whichever topic comes next. Only "this job has cut no further" is tied to the new topic's id. |
| Every job had to open its readers within 15 s. A recovery in those logs took 17 s. | A job that gives signs of life is awaited for up to 2 minutes. The 15 s remain for one that gives none. |

The reading also showed two ways in which a second deletion could have made jobs *differ*:

| cause | fix |
| --- | --- |
| A rescue's append is tried for 15 s, by the topic's name. It could thus begin the next topic with seals that were out of date. | It is tied to the topic's id. This has no test. |
| A process remembers seals that the first rescue did without. Where runs differed, the one that began earlier won, so the second rescue could bring those back. | The run that reaches further wins. |

**Not done.** The worker is still left out, and a pooled wire with the old topic's id can cost one more attempt. Both now cost only time.

**Cost.** One more commit to a group for each worker and deletion. A job that runs but has no workers holds the others up for 2 minutes, where it failed them after 15 s.

**Tests.** In `AgreementTest`: `alsoIfTheJobAheadGoesOnWithoutTheWorkerThatHasItsSeals`, `alsoIfItsRecoveryOutlastsTheWaitForAJobThatIsDown` and `aSealThatAnEarlierRescueLeftOutDoesNotComeBack`.
