# N451: on starved cores, records were in batches before those of their timestamps (open)

**How it showed.** In [N370's run](N370-sink-timestamps-out-of-order.md#the-brokers-clock-settles-it) of `checker/check --short --twin on --seed 318664 --busy-machine` at 42256899, with 13 nodes on four cores. The brokers stamped the input.

- Promise 2 had 235,306 breaches. The eight that were printed say that offsets from 209,450 of partition 0 are in batch 5853, before their turn.
- The status counted 108,999 late records, and the check found none in a later batch than its own.
- No row was lost, repeated or unlike the plain loop's over those batches, and a backfill made the same 18,596 batches.
- Promise 3 failed its coverage, since too few records were acknowledged. p99 was 46 s.

Batch 5853 is of about the moment when a worker, a coordinator, a metastore member and a broker were killed together. It has 1,020 rows, and its neighbours at most 334.

**The cause is not known.** The record and the logs were deleted by mistake before the verdict was read. A guess is that the job misjudged the cluster's or the brokers' clock, and so ignored timestamps as too far ahead.
The check may also be wrong. It has no test.
