# X7: a silent source was passed while another replayed history

**How it showed.** A job labelled decisions by their chargebacks. The chargebacks' history was loaded first, and that of the decisions 15 s later. All 100 frauds were labelled good, and no counter moved.

**Cause.** A partition is idle after 10 s on the batch clock. Beside live input, that silence stands for 10 s of event time. Beside history it stood for whatever the other source had brought, here 200 s.
Only windows and joins counted late records, since `process` does not know a record's time.

| option | verdict |
| --- | --- |
| Never pass a silent source | Chargebacks may be silent for days, and no window would close. |
| Tell history by its pace: a front that gains on the clock | It lets a stream that is always an hour late count as live. But a loader that is slower than real time counts as live too, and that gives wrong rows, where waiting only costs time. |
| Tell it by the age of the front alone | History that reaches up to the present becomes live with its last minute, and the watermark then leaps over all of it. |
| Wait for silent partitions of one source too | A topic with old data and one empty partition would never close a window. |
| **By the age of records as they arrive, until newer ones have come for an idle time** | Chosen. It costs one more field in a front, and a source that is always over a minute late needs an idle time given to the others. |

**Fix,** under semantics V6. A front keeps the last batch in which it brought history. The partial has a `Pace` for each source. While other sources bring history, the watermark stays at what the silent source's own partitions have settled.
It reads only state, the batch's Unix time and the source's backlog end, all of which any job on the log shares, so a replay and a backfill give the same. The backlog end goes only into the partial, as remainders do.
An idle time that the job gives is kept as it is, which is the way on for a source that stays empty. The carry names the awaited source in six spare bits, and the status reads the last manifest.

The first design held the watermark only while *all* of the source's partitions were silent. Then the first of two partitions to be loaded takes it past the second, since `Silences` measures a resumption against the fronts of all sources, and the other source's is far ahead. So the ceiling is the source's own settled front.

**The count.** Stage 0 may run ahead of the carry, so it sends the times behind its `Horizon` to `BehindCount` in stage 1, undigested, as windows do with suspects. Knowing the carry in stage 0 would have ended running ahead for every job with timers.
They add to `late_for_windows`. A counter of the job's own would have appeared in users' tests of `counters()`.

**A slip.** The paces first followed the gaps in the partial, which are read up to its end. Every test with two sources failed at once.

## A file beside a topic

A file gives 10,000 records a batch, so a live topic overtook a longer file of history, and all features were wrong. A larger default would have changed the source's identity for restores, put up to 10 million records into one batch unasked, and left longer files overtaken.
So the submit is refused if a new `files:` source beside any other kind has a file of over 10,000 records and no `records=`. It counts lines, since the estimate errs high and would refuse small tables.

## Long batches for history

The manual advised them for speed. A batch runs by partition, so at an hour 9.6% of a backtest's rows saw later payments. The advice is gone, and the manual says why.

**Tests.** `SilentSourceTest` and `StatedPaceTest`. The simulator's oracle now counts the records behind the watermark too. Its jobs give idle times, so it does not model the wait.

**What stays.** Once the other sources have been live for 10 s, a silent one is passed, and history that it gets after that is behind the watermark, and counted. Until then that input equals one whose source stays empty.
