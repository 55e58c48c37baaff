# H6: a worker's restart, or a skip, failed the job

Found by the independent test of upgrades.

## How it showed

A job's code looped with a parameter's first value, or on a record that had been skipped. A worker that joined stood still in it, and the job failed after 30 s. So it did if the operator skipped such a record while the job ran.

## The causes

1. `WarmUp` ran recent records with no parameters and no skips, in batches that it numbered from 0, through all stages from empty state. That is [A1](R4-A1-made-up-records.md) with real records: later stages got records that the job never made.
2. `LaneWatch` restarted a stuck worker only for a stop, since any other attempt "would meet the same record again".

## The fix

A warm-up makes only calls that the job makes too. It runs stage 0, with each batch's own number and values. It reads those from the job's record *after* the log, so they cover every batch that it has.
Sending them with the order to load was the first idea, but a skip can come between that order and the reading of the log. A joining worker leaves out batches of earlier revisions.

The order to stop now has a hash of the skips. A stuck worker restarts if that differs from its last attempt's, so each `skip` costs at most one restart of it. An old leader sends 0, and gets the old behaviour.

The independent test of this fix found two mistakes in its first form:

- The hash covered values too. A `set` while a service stalled for 12 s then restarted every worker, since a socket's read ignores an interrupt. Only a skip says that a call will never return.
- An upgrade's new code was warmed up with each batch's own values, among them one that the operator had replaced because that code cannot take it. A warm-up now leaves out the batches before the last `set`.

| instead, for later stages | why not |
| --- | --- |
| Load real state for the warm-up | It needs all partitions' records since the checkpoint, so a worker would run the whole job. |
| Keep them, with true parameters | A function that alerts at a card's first payment would alert for every card. |

**The cost:** stages after the first start cold, in a new heavy job, on a joining worker and after an upgrade. See [the figures](../measurements/R4-costs.md).

## Tests

`TrueCallsTest` notes what each call was given, and demands one answer for each record. `UnrulyCodeTest` skips a looping record on real nodes. The join's test and that one fail without the fix.
One of 11 runs of the latter *without* the fix ended otherwise: the status never named the loop. Its logs were gone, and it did not come again.
