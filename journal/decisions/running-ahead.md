# Stage 0 without the watermark

**The problem.** Under a watermark, stage 0 of a batch read the carry of the batch before. So batches could neither overlap nor be fused, and each cost a trip up and down the tree.
Under semantics V4, stage 0 gives the same results without the carry (`Program.runsAhead`), and only it gives partials. Whoever has a stretch's partials can fold all its carries.

[The plan](protocol-4.md) named three places that read the carry. There were six.

| place | it read | now |
| --- | --- | --- |
| a front's test of plausible times | the watermark | a *gap* in the partial |
| a front's way back | whether the watermark has begun | a rule of the partition's own |
| the latest record's veto | the same | the partial has both answers |
| the first due window or timer, in later stages | the same | the earliest record's time, in the front |
| waking for the clock | the watermark | it wakes whenever the clock could matter |
| a window's lateness | the older watermark | *suspects*, judged in stage 1 |

## A partition that rejoins

A record up to twice the lag past the watermark used to move its front at once. That is how a partition of old data came back after an hour's silence.

| option | why not, or why |
| --- | --- |
| Drop the rule | The record is then a leap that may wait its whole size, and its partition holds every window meanwhile. |
| Judge by the watermark of batch b - k | It bounds a stretch by k, and a partition is k batches' worth less plausible. |
| Keep the fronts in stage 1 | The watermark would again need a round for each batch. |
| A list of "while the watermark is below x, allow y", cut off at some length | Cutting it off is not associative, so results would depend on placement. |
| **The union of the gaps between fronts and leaps** | Overlapping gaps hold every watermark exactly as their union does. So the merge is exact and idempotent, and there is mostly no gap or one. |

The front itself now waits as for any leap. A sparse partition would then have made a new leap with each record, behind a first one that waits for an hour. So a leap goes on with the batch clock, as a front does.

How far the watermark trails the input, in ms of event time: five partitions that pause at random, an idle time of 10 s, no wrong times, 8 seeds of 1,500 batches, from a throwaway program. No record was late in either.

| input | lag | before | after |
| --- | --- | --- | --- |
| in real time, live or old | 0 | 8,622 | 2,405 |
| | 300 | 2,776 | 2,773 |
| | 2,000 | 4,633 | 4,633 |
| old, at twice real time | 300 | 9,792 | 10,507 |
| | 2,000 | 10,330 | 11,210 |
| old, at ten times | 2,000 | 71,766 | 72,237 |

The worst of all 60 cases trails 12% further. A watermark that trails less makes more of the records late that are beyond the lag: with a lag of 0 and one time in 25 wrong, 3,049 in place of 587.

## Lateness

A late record must reach its output whole, but parts are merged before the shuffle. The owner has always put a part only into open windows, so only the whole record is the trouble.

| option | why not, or why |
| --- | --- |
| Send every record whole too | It undoes the combiner. |
| Keep every record on its lane until stage 1 | It encodes each record once more, and the kept parcels grow to the size of the input. |
| Send those behind the present less the lag | That is all of old data. |
| A bound in the front's state | After one idle spell the bound is the present, for good. |
| **A bound that the lane works out** (`Horizon`) | The watermark cannot pass what the lane's own partitions allow, from the last carry that the lane has seen. In old data within the lag, 300 batches ahead send exactly the bytes that they send one by one. |

That bound depends on timing, so nothing else may. A suspect's part is made and merged as any other's. A suspect that cannot be encoded throws only if it turns out late. Stage 1 checks the bound against the true carry.
For sessions a suspect takes the place of its part, so their parts are in no digest of stage 0. Their state's digest covers them.

## What it costs

- The late records of a window on unshuffled input come one stage later. A job with keyed steps after `late()` can so have one stage more, and its first upgrade from V3 then goes through a checkpoint.
- A late record whose value or key throws is rejected, where it used to reach the late output. So is a late record of over 8 MB.
- The watermark may begin sooner, and so forgive fewer wrong first times: for sessions that are kept open past the first record's gap, and where a filter after `watermarks` drops the earliest record.
  It begins later if a window takes earlier times than `watermarks` does.
- An idle partition counts with its front alone, also where the watermark had confirmed its leap.
- A front stores one more number, and a partial has 67 bytes where it had 57.

## Tests

`RunAheadTest` runs six kinds of windows in random stretches on one to four lanes, against one batch at a time. `Step.UNKNOWN_CARRY` is no valid carry, so a step that reads it throws.
`WatermarksTest` has the gaps, and the simulator's `PlainWatermark` follows the new rules from the true watermark, with no gaps.
