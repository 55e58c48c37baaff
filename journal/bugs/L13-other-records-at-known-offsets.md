# A source trusted offsets for content

**How it showed.** A job was stopped at offset 1,000. The log fell back to 500 and grew to 1,500. The resumed job skipped 500 new records in silence. Separately, a job from an export with
`start=latest` skipped the records of a partition that had been added since, and with `cuts=none` it gave other windows.

**Cause.** The only check was the leader's epoch, in memory. And `--from` pinned the source anew, so it got that moment's ends and backlog.

**Fix.** A position's mark has a 21-bit checksum of the last record before it. A cursor first fetches that record, looking back over markers and aborted records, and takes a mismatch as a flaw in
that copy. It checks again after every broken connection or refusal, and a replay checks where it ends. A submit pins the checksums at its first offsets. An export carries the source's facts.

Storing the epoch was the obvious option, and fails: brokers that all return with old folders count the same epochs again. The record batch's own CRC is free, but services that only speak Kafka's
protocol need not keep batches as they were written.

Unchecked are a position of an earlier release until its partition's next record, a record that has been trimmed or compacted, and one behind more than 65,536 offsets without a committed record.

**Cost.** The pinned source is version 3, and marks use 22 more bits. One checksum for each fetch and cut. A reader's first fetch starts one record batch earlier. Not timed.

**Test.** `OtherRecordsTest` and `ExportsTest`.
