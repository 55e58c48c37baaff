# E1: lost cuts went unnoticed once the consumer groups had expired

**Found by** reading [the fix of W10](W10-jobs-on-one-topic.md). The independent test of logins found the same for a login that may only read its input ([A19](R4-A19-unreadable-groups.md)).

**How it showed.** With the topic of cuts deleted and no group left, a backfill was accepted, and put late records in other batches.

**Cause.** Only consumer groups on the input's brokers said that a job had run. Brokers drop those after a week, and such a login cannot write them.

**Fix.** Each report of progress also raises the offsets in `takt-reached-TOPIC-ID`, on the brokers of the cuts (`ReachLog`). That topic deletes by size alone, so its last records stay. Submits and new logs of cuts read it beside the groups.

| instead | why not |
| --- | --- |
| Renew the groups | Nobody is left to do so for a deleted job or cluster. |
| An empty topic as a mark, as for the keys | Without offsets the whole input counts as lost, which fails a stopped job that could go on. |
| A compacted topic with a key for each job | A submit would read all of its open segment. Here a writer first reads what others wrote, so the last records are enough. |
| A name that starts with `takt-cuts-` | A deletion by pattern would take it along. |

**Cost.** One more topic of one partition and at most 32 MiB for each input. While a job reads records, a fetch and a small write twice a second, on its coordinator. The manual's ACL covers it.

**No fix is possible** once that topic is deleted too, or for a job with `cuts=none` whose groups have expired. The brokers then have the same bytes as if no job had run.

**Tests.** In `UnknownCutsTest`: `aLossShowsAfterTheGroupsHaveExpired`, `aJobThatMayOnlyReadItsInputLeavesATrace` and `theTraceKeepsTheFurthestOffsetsWhileASlowerJobWritesOn`.

## A fault of this fix: a login with rights only on `takt-cuts-*`

**Found by** the independent test of the source's fixes. The refusal of c9991584 asked for just those rights. After the upgrade a range was refused, and a job stood still once its cuts were deleted.

**Cause.** `ReachLog.addTo` threw the brokers' refusal.

**Fix.** Such a login goes by the groups alone, as in c9991584, and so misses a loss once those have expired. One that may read neither trace is refused, with both ACLs named.

**Test.** `UnknownCutsTest.aLoginWithRightsOnlyOnTheCutsGoesByTheGroups`.
