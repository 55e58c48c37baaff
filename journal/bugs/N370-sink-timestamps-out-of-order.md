# N370: a sink's timestamps are out of order across partitions

**How it showed.** `checker/check --short --twin on` at 6562b28e, with seed 318664, broke P17 13 times in the sink of three shards. By their timestamps, 12 batches
and one marker were sent 1 to 16 ms before a row that they should follow. Every row was there once, and each partition was in order.

**What the record says.**

- In all 13, the late timestamp is in partition 1. The early one is in partition 2, or is the marker's.
- All are in batches 5791 to 6185, from 38 to 69 s after all nodes were killed. The cores were saturated. The other 7,000 batches have none, nor has the fraud job's sink.
- A row's timestamp is its publisher's estimate of the cluster's clock (`LogAppender.appendUnlessStale`), and not the machine's time. `ClusterClock` moves an estimate only as far as
  an answer proves it wrong, so two workers can differ by a round trip. On one machine the checker allows no difference.

**The likely cause** is that partition 1's publisher had an estimate some milliseconds above the others'. A publisher that did not wait for the others should have left
gaps as long as the starved machine's delays, and in any partition. That is not proven: the nodes do not log their estimates, and the record has no time from the brokers.
The first guess, that rows are stamped when they are encoded ahead of their commit, was wrong. A run at 653a308b had [a breach by timestamps too](../measurements/outside-check.md#from-653a308b-on).

**A second run,** with `--made-by` and no twins at 7807181d (seed 124358), broke it 147 times, by up to 93 ms in the eight that were printed. Its record shows that these timestamps cannot judge order.

- In one partition, batch 4076 follows batch 4075 in the log, and has a timestamp 15 ms before it.
- Rows of batches 4074 and 4077 are stamped 29 and 31 ms before their own commit.
- In batches 3913 to 3928, partition 1 is stamped 62 to 93 ms before the batch that it follows, in four turns in a row. Its publisher had a backlog of 30 s, yet wrote one batch in each turn, so it did wait for the others.

That explains the breaches, and leaves the order across partitions unjudged in both runs.

## The brokers' clock settles it

The check now creates its sinks' topics with `LogAppendTime`, and judges by those times, with no allowance on one machine. A test doctors a record by 1 ms.
Like the old judge, it cannot see a batch that is written while the one before is appended and not yet on all copies.

`check --short --twin on` ran with the first seed at 42256899, before the fix below, on four saturated cores that builds also used. Part of the way the nodes had a lower priority than those.
**No row or marker arrived out of order** in 13 rounds of faults, neither among 2,351,701 rows in three partitions nor in the fraud job's sink.
The partitions took turns: of the first 4,017 batches with rows, none lay in several. The run failed for other reasons: see [N451](N451-records-before-their-turn.md).

## Timestamps that fall

A consumer that takes a key's highest timestamp for its latest row, as a versioned store does, would keep a stale one. So a write now has at least the timestamp of the job's last in that partition (`BrokerTime`).
A new publisher learns that from the record batch which it reads anyway to find the tip. A timestamp that is over a minute ahead is not kept to, or one wrong clock would freeze them.

`LogAppendTime` on all sinks was weighed. It turns off `message.timestamp.before.max.ms`, by which brokers refuse a write from before they forgot its producer.

**Test.** `SinkLimitsTest.timestampsFallWithinAPartitionOnlyAfterAClockThatWasFarAhead`.
