# N85: an outage let a job end workers without limit

**How it showed.** In the simulator, a job ended its worker on one record, while another partition met an outage in the same batch. After 92 ends it had still not been failed.

**Cause.** [Any try that reported a failure](N74-kills-during-an-outage.md) discounted all ends so far, though that very try had ended a worker too.

**Fix.** A failed try counts as survived only if it has left no trail. Trails come seconds later, so the leader remembers the last 1,000 failed tries, and looks for three ends with no survived try between them.
Ends before the first of those tries do not count, since a new leader cannot know what lay between them.

**Tries that never come to the record.** A tester of that fix found that on real processes the job still ran after 17 ends. With fewer workers, both partitions lay on one lane, and the outage cut most tries short before the
killing record. Each of those counted as survived. Now the leader names the trails' records in each attempt's start, and a worker reports when it has run one and lived. A failed try that was told of a record counts
as survived only with such a report. One that was not told keeps the benefit of the doubt, since trails may come late and all at once. The same case was then failed after 4 ends.

Reporting only where a try failed would not do: it says nothing of a record in another partition, and three kills there would fail a sound job.

**Cost.** One more field each in an attempt's start and in a heartbeat. In an attempt's first batches, each record is compared with the suspects, of which there are usually none. A record that fans out to several lanes, and kills on only one, can still be excused by the others.
During an outage, kills that find the same record in three tries in a row fail a sound job, as they do without one.

**Tests.** `anOutageInAnotherPartitionDoesNotExcuseIt`, `anOutageThatCutsMostTriesShortDoesNotExcuseIt` and `killsOnARecordBeforeTheOutagesFailNoJob` in `UntracedEndsTest`, and `TrailEvidenceTest`.
