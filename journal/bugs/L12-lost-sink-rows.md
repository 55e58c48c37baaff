# L12 and E4: the sink missed lost rows, and a refill left rows out

**How it showed.** A partition lost its end or all rows, and another producer wrote past the old end, or Takt's broker kept the lost offsets as a
gap. The job ran on with 3,650 of 3,650 rows missing, or was refused with `OUT_OF_ORDER_SEQUENCE_NUMBER` for good. A refill left out rows past
`--retain` with a log line, and retention trimmed the rows that a refill still needed.

**Cause.** A look took an end offset that had not fallen as proof. The stored progress never fell, and retention follows it.

**Fix.**

- Every look reads the job's last record batch (`TipSearch`). A tip says where that lies (`lastEnd`). Without it, a row that has expired among
  other producers' records cannot be told from a lost one, and finding the batch may take a scan of the whole partition.
- A loss is first stored (`refilling`), in one write with a publishing progress that stands before the oldest kept batch. The mark itself never falls,
  so a publisher that starts anew always has a batch to count back from. Publisher 0 then has every log looked at again, and ends the hold once all have their entries.
  At first it waited for the lost logs' next ordinary look, by the clock. A second loss then left a job without new rows unfinished for over a minute, which the simulator found.
- If the store lacks the first lost row, `Refill` waits and names the rows. `takt reconnect` with `accept_loss=BATCH` lets it go on.
- Rows that are lost before others that are left cannot be put back in order, and only reading finds them. `GapWatch` reads the whole partition, at up to 20 MiB/s, once for each publisher
  and leader epoch. A gap fails the job and is named; `accept_gaps` lets it go on. At first it read only the newest 10 million offsets, missed any older gap, and gave up after 60 failures. Those offsets now have a reading of their own, which takes turns with the whole one.
  A new leader does not restart a reading, or a long one might never end: it is followed by another, and a gap that it finds is read again from the record batch before. Publishing does not wait for this reading.

**Options for going on after a part is lost.** The broker remembers the last sequence that is left, so the next index cannot simply be written.

| option | why not |
| --- | --- |
| Number the rows anew from what is left | A frozen publisher with the old numbers would later write other rows at valid sequences. |
| A higher producer epoch | It must start at sequence 0, so every reader of a sequence needs each partition's base. |
| **Another producer id** | Chosen. The sequence stays the index. Which id a partition uses must not depend on what a broker still remembers, or two publishers could use two and both be taken. So the tip's `era` says it, and is stored before it is used. |

Failing the job and taking a `resume` as consent would have stopped its other sinks too, and a script that resumes would accept losses unseen.

The reading once took a topic that was made anew under it for a gap, and failed a healthy job: it went on at its old offset, among later sequences. A gap now counts only if the
topic and its leader epoch are the same after the reading as before, and after a new epoch the partition is read again (`SinkTipsTest.aTopicThatIsMadeAnewWhileItIsReadForGapsHasNone`).

The rows of an exported job have [their own file](L12-inherited-rows.md).

**Rows past the retention (E4).** Retention removes the rows, their lineage, the code and the checkpoints from before, and releases the input. Once the input is gone too and Kafka loses every copy,
nothing anywhere has the rows, so no fix is possible in general. To keep what they can be made from for as long as Kafka keeps them is a longer `--retain`, which the user can already choose.

Where the input happens to be whole, as in the reproduction with `--retain 10s`, the case is open. We tried the existing remake: `CommittedBatches` read with `LogReader.ofLineage`, and `Remakes` took batches from `firstLineage` on.
In the simulator, with a retention of 50 batches, one log then lost all its rows:

| loss at batch | oldest output | oldest lineage | with the remake | with holders' output marks lowered to the lineage too |
| --- | --- | --- | --- | --- |
| 120 | 64 | 0 | not filled in 40 s | filled |
| 250 | 192 | 64 | not filled in 40 s | waits for the rows before batch 64 |
| 450 | 384 | 192 | not filled in 40 s | waits for the rows before batch 272 |

The attempt failed for two reasons, and was undone. A remake stores its rows as blocks, and holders keep no block below a trim mark, which never falls. Lowering the mark beforehand is only a longer retention.
And the lineage is gone a few retentions later. The input does not say where batches were cut, or which code and parameters each ran with, and those decide the rows, their partitions and their sequences. No digest is left to check a guess,
so a replay could write other rows than consumers have seen. A fix must keep lineage and code for life, at about 270 MB a day and copy for 24 partitions, and run the job's whole past again while the sink waits.
The sink waits and names the rows, and a backfill into a new topic can give them.

**Cost.** The progress of logs has version 2, and a pinned Kafka sink version 3 once something is accepted. A look takes two more requests when nothing has
changed, and fetches up to 1 MiB. A write takes none more. Each new publisher, and each change of leader, starts that reading, so brokers then read all that the partition keeps; a publisher's process that lives shorter than that takes never finishes it. Under a consumer's quota of 2 MB/s, reading 120 MB held up neither the sink's writes nor a consumer of 1 MB/s with the same client id, in one run of 40 s. Publisher 0 reads the progress twice a second also when idle. During a refill, and while it waits for an
operator, retention frees nothing. A job that used to go on without rows now stands. [Steady publishing](C9-log-sink-from-a-jar.md) is as fast as before; the rest was not timed.

**Tests.** `SinkTipsTest`, `SinkOnFailingBrokersTest`, `SinkLossTest`. The last replaces `PublishingTest.aLogThatLosesAllGetsWhatTheStoreStillHas`, which asserted the silent skip.
`SinkLossTest.rowsPastTheRetentionAreLeftOutOnlyOnceAnOperatorAcceptsIt` shows E4. The simulator's storm now takes rows from the sinks of jobs with a short retention too.
