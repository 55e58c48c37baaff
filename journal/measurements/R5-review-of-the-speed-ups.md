# A review of the speed-ups after e53e70ba

Someone who wrote none of them read the changes up to a0fce2fb for losses and wrong answers, and checked each test that they changed. No real processes were run.
It found [one way to a wrong state](../bugs/R6-a-second-copy-passes-for-a-snapshot.md), which is fixed, and [one loss of protection](../bugs/R6-V1-a-member-that-stutters-stays.md), which is open.

## The code

| change | suspicion | verdict |
| --- | --- | --- |
| A join's pieces name no copy | A piece with later changes passes for a snapshot's. | **Real,** and with no message out of order. The same test met a use of released pieces. |
| A second round of one hop | Members that are replaced in mid-round, joiners, holes in a grid, rejects, watermarks, replays, and output that is made again | Not seen. The seeds' storms seldom have more than 64 partitions, so `SplitStormTest` now has all of these with wide ranges, also as partitions pass 64 and 128. Late records inside a split key have no directed test. |
| The narrower guard | Partners split differently, and a batch commits without a helper's rows. | No test had the guard. With each of 16 members in turn never splitting, it failed batch 0 each time, and two of those are kept. By reading, it misses a batch whose only split came to the owner and not to a helper. That needs impure code or a defect, and no digest would show the latter. |
| `Owners` has a second form | A stored one begins with the byte 1. | Not real, by reading: the earlier form is a zlib stream. |
| The quicker member stores rows | Each waits for the other, or names a wrong block. | Not real, by reading. Each wait ends in a put, and a partner's block still needs an equal basis and input. |
| News goes to one member in turn | A member or an order starves. | Not real, by reading. A member asks for news that is due, and a silent parent is dropped after 4 s. |
| Checkpoints wait for lulls | A worker with no lull never finishes. | Not real, by reading. The 400 ms are added to a schedule, and not to each slice. An overdue checkpoint goes flat out, and a member renews its time once. |
| Collection in lulls | | It only brings a collection forward. |
| Repair is paced | It starves. | It ends, but see below. |
| Empty batches are no part of the basis | A wrong guess hides in one. | Not real, by reading. If either cut has a record, the levels differ. If neither has, only a partition's presence changes a result, and that counts. |
| Rows do not wait when a lead passes | A follower starts with a gap, rows are let in under another leader, and then it leads with no wait. | The rule allows that order. But by reading, such a follower is mended from the leader's copy before it starts, and the reading for gaps still follows. |

**Repair has lost its bound of 30 s.** A job whose commits take between 160 ms and 1 s holds it to 2 MB a second for as long as that lasts, and a lone member to 0.5. That is so even if the delay is the source's or the network's, and the cores are idle.
An empty disk of 100 GB then fills in 14 hours, where it took 42 minutes. Borrowed state is copied at the same pace, though it is the borrowing that makes batches slow. These figures follow from the constants, and `RepairTest` shows the 2 MB.
We left it. A pace that rises with time would make batches late again in a long repair, and that is a promise. The rule should ask whether repair causes the delay.

## The tests

| test | what it no longer asserted | now |
| --- | --- | --- |
| `SlowWorkersTest.itsPartnerHidesIt...` | A worker that stutters is left out, so that any later failure is hidden. | Restored in `PairGuardsTest`. **The product fails it** (R6-V1). |
| `BacklogTest.noTwinStartsUntil...`, and the deleted `aTwinThatStillLoadsEnds...` | No copy is made while a job is behind. | `PairGuardsTest.noCopyBeginsWhileTheJobIsBehind`, which fails without the rule. A copy that has begun goes on at its least pace, which `PairRepairTest` has. |
| The deleted `aTwinThatIsPromotedJustAfterACheckpointNamesTheOwners` | A second committer names the owners after a checkpoint. Lost output needs them. | Restored in `PairGuardsTest`, and it fails without the rule. |
| `LongReplaysTest.aMemberIsReplacedWithNoReplay...` | A lost checkpoint is replaced within 6 s of a worker's loss. | It asserts again that a full one follows, but within the 20 s between checkpoints. It took 10.6 s, which is just the next one: a join reads no checkpoint, so nothing notices the loss. The manual promises only the fallback. |
| `LongReplaysTest.noAttemptEndsUntil...` | No second copy starts meanwhile. | No promise: a join needs no checkpoint. |
| `aSlowNetworkHasFewRowsStoredTwice` | Rows that lost a race are deleted. | The same bound on the disks. That losers stay until they expire is intended. |
| `LatenessTest` | | Stricter, since it must now pass. Its two workers are of two places, and `PairsTest` has a whole pair. |
| The other deleted tests of twins | | Each has its like in `PairsTest`, `PairedJobTest` or `PairedBatchesTest`, or tested how twins were repaired. We matched them by name. |
| The cases of eager sending | Frames mix at every hop. | Hiccups and late messages still mix them, as the guard's test shows. |
| `HotKeysTest` | 8% of 4 million a second is not split. | Intended, and a matter of speed. Other rows still expect no split. |
| `PairedBatchesTest.rowsAreStoredOnce...` | A head start of exactly 4 ms | Sound: 4 to 9 ms still tells it from a hedge. |
| `ShadowTest`, `SharedBroker`, `HeldRowsTest`, `ManyJobsTest`, `CommitJudge` | | As strict or stricter. The first two only wait for their set-up. |
| `checker` | | Names, and two new drills. No limit has changed. |

## The storms

None failed. Keys are split in each job that has a scan. None of them had met the wrong state either, before its fix.

| storms | first seed | on | count |
| --- | --- | --- | --- |
| `--pairs --workers 33`, which has four hops | 5,100,000 | a0fce2fb | 70 |
| `--pairs` | 5,200,000 | a0fce2fb | 60 |
| `--workers 19` | 5,300,000 | a0fce2fb | 12 |
| `SplitStormTest` | 100 | ec6c6fda, which has the fix | 937 |
| `--pairs --workers 33` | 5,400,000 | 5dc31e67 | 40 |
| `--pairs` | 5,500,000 | 5dc31e67 | 220 |
