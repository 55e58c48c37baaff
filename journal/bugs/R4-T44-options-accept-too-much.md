# `accept_gaps` and `accept_loss` accepted more than they said

**Found by** the independent test of the Kafka sink's fixes. **State:** fixed.

**How it showed.** `accept_gaps=1` let a sink go on without rows of today that [may have expired](R4-N35-rows-that-may-have-expired.md). It also ended the watch on all earlier jobs' rows, which was the rest of L12. `accept_loss` took any batch, so it could cover a later loss.

**Cause.** Those rows have no timestamp left, so the code asked only whether the option had been given. `repin` did not know how far the job was.

**Fix.** Each loss is held against a time that is known to follow its rows.

| lost rows | that time |
| --- | --- |
| before a later row | that row's timestamp, as before |
| of ef2796fd, under another producer's | the timestamp of the record batch in their place |
| of an exported job | this job's submit. `reconnect` refuses an earlier time, and names that one. |

`reconnect` refuses an `accept_loss` beyond the job's next batch. `accept_gaps` may lie in the future, which the manual advises for compacted topics. So may `accept_repeats`, whose message invites a higher batch.

Of L12 there remain the rows of which nothing was stored, for which [no fix is possible](R4-L1-L7-losses-without-a-fix.md).

**Tests.** `SinkTipsTest.aTipOfAnEarlierReleaseShowsALossThoughRecordsHaveExpired`, which had asserted the bug, and `anOptionIsRefusedThatWouldAcceptOtherRowsThanItSays`.
