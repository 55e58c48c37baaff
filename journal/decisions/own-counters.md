# A job's own counters

**The problem.** Declines by rule needed an output and a consumer. Counters in a worker's memory would count again in every twin, replay, retry and warm-up.

A count takes the way of a row: onto a tape, from which a reject takes it back, and up with the receipt. Only a commit adds it, so none of those cases needed code of its own.

| question | chosen | rejected |
| --- | --- | --- |
| Where does a job count? | In a step, `Stream.count`. | `Context.count`. A tally's `valueOf` and a block's function may run more than once for a record, so a call there could not be exact. |
| Labels | Declared, with `other` for the rest. The bound of 256 is checked at submit. | Any text. At the bound a job would have to fail over a metric. Folding the surplus depends on the order of merges, unless it keeps the least names, and those can displace a known one. |
| In a manifest | The sums so far, as its cuts and carry are. An export takes them from its checkpoint's manifest. | Each batch's increase, as [planned](protocol-4.md). An export would read all lineage since its checkpoint to subtract it. |
| Names | In the job's shape. A manifest has a CRC-32 of each, so a counter takes about 10 bytes there. A collision is refused at submit. | In each manifest, at two to ten times the size. |
| In a digest? | No. | A replay could then fail over a counter, although only the committed run counts. |

The committer keeps only the counters that the batch's code declares, so upgrades cannot heap them up. Code with none at all drops nothing, since a receipt cannot tell that from a worker that had no work.

**A wrong guess (N711).** At first an attempt summed from the head that it began with. A repaired twin begins behind the head, so it added some batches twice: 294 sales for 249, in one of 200 storms, after 40 had passed.
Now the write that appends a batch adds it to the head that it replaces.

A job without counters pays two bytes a manifest. The cost of counting was not timed.

**Tests.** `CountersTest`; the simulator's oracle checks every manifest's sums, in `TracedJobTest` with twins, split keys and storms; `ModelTest` goes through an export.
