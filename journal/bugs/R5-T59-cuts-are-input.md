# The topic of cuts was treated as a cache (R4-T59, R4-T15, U6, E1)

**How it showed.** Four bugs with one cause. After the topic of cuts was deleted, a backfill made other batches and was not refused (T59, E1), and an original
job took a change beside its restored job (U6). An old job wrote its cuts to whichever cluster answered (T15). Two stops came with them: a job far behind
another failed (N811), and a stopped job took no change (R4-T36).

**Cause.** Jobs made the topic again by themselves, and tried to work out what had been in it. That took seals remembered by workers and handed in through
consumer groups (`CutRescue`, `SealRuns`), and a second topic with everybody's offsets (`ReachLog`). Each copy lagged behind the cuts, and none had the ownership records.

**Fix.** The cuts are input, like the log.

- A source stores the topic's id. The coordinator, each worker and each ownership record check it. A job without its topic fails by name.
- Only a `reconnect` with `accept=lost_cuts` makes the topic again, and it stores the new id. So an acceptance covers one loss, with no counter or flag of its own.
- `takt-reached-*` is a mark. If it outlives the cuts, the new logs begin by saying that all before the input's present end is lost.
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

**An emptied topic (E1).** That fix left a hole which 2b5a7ad3 did not have. If somebody deleted the topic's records, and the jobs' groups had expired, records younger than
its retention counted as never cut. A log that was emptied by hand looks exactly like one whose entries have expired, so the evidence must lie elsewhere.

| option | verdict |
| --- | --- |
| Refuse every backfill at an empty log | It hits each topic that nobody has read for two weeks. |
| Keep cuts for ever, and let jobs trim them | Exact, but logins without the right to delete would fill the disks, and existing topics keep their retention. |
| Bring back the offsets, twice a second | They lag behind the cuts, and are missing while a sink is away. |
| **Note ahead that cuts will be written** | Chosen. A submit, and a job's coordinator every hour, append a note to `takt-reached-*`. A note younger than the retention proves that the cuts did not expire. |

A note covers 8 hours and the margin is 24, so real expiry bars no record that the input still has. A submit's note has the logs' ends, or its own check would trip over it, and so would
a second range. With no note from before the retention nothing is known, and the backfill is refused. The records of 2b5a7ad3 count as notes, and that release passes over the new ones.
What remains is an assumption: a job's login may write there. A job that could not for 8 hours has logged so each minute.

**Tests.** `AgreementTest`, `UnknownCutsTest`, `DeedLogTest`, `StaleReplicaTest`, and `LostCutsTest` on a cluster.
