# L12: a job from an export missed the loss of the exported job's rows

**How it showed.** A partition lost its end, or all its records, after a job from an export had taken it over. That job wrote its own rows again, and ran on
without a word about the exported job's. A job of 0dc1a56 did the same with the rows that it had written before the upgrade.

**Cause.** Such a job has a new producer id and counts its rows from zero, so nothing that it looked at depended on the earlier rows.

**Fix.** It cannot write those rows again, so it fails and names the place, and `accept_gaps` lets it go on. Its plan keeps the end of each partition at the opening, and the checksum
of the record batch there (`Inheritance`). `GapWatch` reads that record batch once for each leader epoch, until it or one of the job's own rows has expired. Offsets alone would not do, since others may write over lost ones.
If that last record batch was another producer's and only it is lost, the job fails too: its rows cannot be told from the exported job's without that job's ids.

That missed a loss between the exported job's stop and the opening, and a gap in the middle of its rows. So an export now carries the job's producer ids and stored tips, and those of the jobs before it (`EarlierJob`).
The reading for gaps follows their sequences as it does the job's own, and checks that each ends where its tip says (`GapReading`). A tip of a topic that was made anew, or whose rows have expired, is passed over.

At first only 4,096 partitions were watched, since the numbers were stored as text. They are now packed (`PackedNumbers`), so the widest sink fits: every partition of the exported job is watched.
The opening reads 64 partitions at once, since each reading asks about the whole topic.

A job's record has a bound, so at first only 64 earlier jobs were watched, or 300 KB of them, and the others were dropped without a word. That much could also have the submit refused ([N151](N151-wide-sink-outgrew-its-entries.md)).
Now all are watched. Beyond 12 KB the submit writes them to `TOPIC._earlier`, as a page that names the page before (`EarlierPage`). Kafka may lose a page with the rows that it guards, but the record keeps the page's offsets and checksum,
so that loss fails the job too. Folding old jobs into one offset for each partition would have a bound, but could not tell their lost rows from the gap that a refill leaves.

**Left then,** and [refused since](K11-unchecked-sinks.md). An export of an earlier release has no tips, and nothing else says how many rows there were. Only the checksum watches those; the stopped job can be exported again, unless 0dc1a56 published it.
After `accept_gaps`, no earlier job's rows are.

**Cost.** The plan of such a job has version 2, with up to 12 bytes for each partition, and its pinned sink version 3. Its opening, and each reading for gaps, take four more requests for each partition
that has records. An export and the pinned sink take 2 to 16 bytes more for each watched partition. A sink of over 10,000 partitions keeps 16 bits of each checksum, so that check misses one overwritten end in 65,536. That was not timed. A write takes none more.
A long line or a wide sink gets one more topic, whose deletion fails the job. Each publisher reads all its pages once, and keeps about 100 bytes for each earlier job and partition.

**Tests.** `SinkOnFailingBrokersTest.aJobFromAnExportNamesTheLossOfTheExportedJobsRows` and `aLossBetweenAnExportAndTheSubmitFromItIsNamed`, `SinkTipsTest` and `EarlierJobsTest`.
Exports of earlier releases have [their own file](K11-unchecked-sinks.md).
