# Jobs on one topic made different batches, unrefused

| how it showed | cause | fix |
| --- | --- | --- |
| A backfill differed after `takt delete`, with the cuts deleted or `cuts=none`. | Earlier jobs were known only by a group that the deletion removed. | The deletion leaves the job's reach in a group that stays with the topic. |
| It differed after all cuts had expired. | An empty log was passed over. | With no cut left, all that any job has read counts as lost. |
| After the cuts were deleted, two live jobs differed, or one failed. | The new log began from consumer groups, which lag without a bound. | `CutRescue`: each job's readers hand in their last 150 seals, and the log begins with the furthest job's. If a job that ran lately hands in nothing, the whole input counts as lost. |
| A backfill gave other windows after a partition was added. | It had the partition from batch 0, where it held the watermark back. | A batch that was closed by a job without the partition says so in the position's mark, and `Source.hasJoined` tells the engine. |
| Two jobs with one `start=TIME` read different records. | The first began at the end, where an older record could still come. | Every job passes over older records until it has read its first. |

Restoring from lineage was the other option for deleted cuts. It would need a way from the engine into the source, and lineage is exact only for jobs with the same interval. The readers already have the seals.
At first only a partition's new reader handed them in, and the longest run won. On a crowded machine a job that was one batch behind then failed, probably because its rival's partition had moved. Every process now
hands in all that it remembers, and the runs are joined.

**Still open.** Once the trace is deleted too, or has expired on the user's brokers, nothing can show that a job ever ran (E1). The trace lags while a job's sink does. `cuts=none` and `accept=lost_cuts` ask for other
batches. For ranges see [E3](E3-range-ignores-cuts.md).

**Cost.** Up to three more consumer groups for each job, one for each topic, and a commit every 10 s. A submit is refused in more cases. After a deletion of the cuts, jobs stand still for up to 15 s, and a job that was
ahead now fails too if its rival was down just then. Entries keep version 1.

**Test.** `AgreementTest`.
