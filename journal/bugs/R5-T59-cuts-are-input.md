# The topic of cuts was treated as a cache (R4-T59, R4-T15, U6, E1)

**How it showed.** Four bugs with one cause. After the topic of cuts was deleted, a backfill made other batches and was not refused (T59, E1), and an original
job took a change beside its restored job (U6). An old job wrote its cuts to whichever cluster answered (T15). Two stops came with them: a job far behind
another failed (N811), and a stopped job took no change (R4-T36).

**Cause.** Jobs made the topic again by themselves, and tried to work out what had been in it. That took seals remembered by workers and handed in through
consumer groups (`CutRescue`, `SealRuns`), and a second topic with everybody's offsets (`ReachLog`). Each copy lagged behind the cuts, and none had the ownership records.

**Fix.** The cuts are input, like the log.

- A source stores the topic's id. The coordinator, each worker and each ownership record check it. A job without its topic fails by name.
- Only a `reconnect` with `accept=lost_cuts` makes the topic again, and it stores the new id. So an acceptance covers one loss, with no counter or flag of its own.
- `takt-reached-*` is an empty mark. If it outlives the cuts, the new logs begin by saying that all before the input's present end is lost.
- Before a submit, the cluster's other jobs put the mark back, if one has had that topic of cuts (E1).
- The leader stores the id for older jobs, once all nodes can read it (`SourceUpkeep`). Until then such a job makes no topic either.

| option | verdict |
| --- | --- |
| Write the offsets before each commit | A second append on every batch's path, and it still leaves the fence. |
| Refuse the submit when another job has pinned another id | It forgets the loss once that job is reconnected or deleted. The mark puts it in the new topic's first entry for good. |
| Make the mark first, and then the topic | Of two first submits, one would take the other's mark for a loss. |
| Let an old job keep remaking the topic until it is pinned | Two rules for the length of an upgrade. Only a source of 0dc1a56 does, since it may never have had one. |
| Pin an old job to whatever answers | That is T15. Its `home` may be stale after a `reconnect` of c9991584, so another cluster counts only if its topic has entries with the job's own origin. |

**Wrong guesses.**

- "Lost up to the present end" looked harmless for `start=latest`. But the submit read its offsets before it began the logs, so under traffic it would have been refused. It reads them again.
- The same rule looked right for a log whose seals have all expired. It would refuse every job on a topic that nobody has read for a month. Cuts outlast their records,
  so there only records older than the cuts' retention count, beside what the groups show.
- After an accepted loss, two jobs were expected to differ only in the records between their places. On an overloaded machine, resumed in a fixed order, 1,269 lay between them and 48,549 differed.
  The likely cause is late records, which each job puts in its own first batch unless the log begins with the later job's start. With the furthest job first, 1,315 differed where 7,557 lay between.
  That is one run each. The runbook gives that order. A seal of the present at the `reconnect` would need none, but would make the whole backlog late.

**The frozen leader (U6).** `Deeds.fence` looked for a change before its bid, and then filed its record. The original job looks only for bids of the last 5 minutes, so after a longer freeze both won.
The fence now looks again. Failing for *any* change before its record would be simpler, but in the ordinary race the change has seen the bid and lost, and then both jobs would end.
So only changes stamped over 2.5 minutes after the bid count.

**Cost.** A deletion now stops every job on the input until an operator acts, where jobs mostly went on. A running job of an earlier release pauses once, as for a `reconnect`.
A login needs rights on `takt-reached-*` to submit. Gone are a thread for each job, and a fetch and a write twice a second.

**Left.** If somebody empties the topic by deleting its records, and the jobs' groups have expired, records younger than its retention count as never cut.

**Tests.** `AgreementTest`, `UnknownCutsTest`, `DeedLogTest`, `StaleReplicaTest`, and `LostCutsTest` on a cluster.
