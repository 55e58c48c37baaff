# N232: A range from a live job's export ignored the stored cuts

**How it showed.** A tester of the operations exported a live Kafka job, and submitted `--from` that with `end=latest`. With no fault, 100 late records were in an earlier batch than in the live job,
and all 200 rows had other sums.

**Cause.** A range from an export looked for stored cuts only if the exported job was a range that followed them. So it also skipped the check for lost cuts. And since its end differed from the export's, it dropped
all of the export's facts: the start time, the first offsets, the units of times and the registry's first address.

**Fix.** Only the export of a range that went by timestamps gives another such range. The facts are kept for the same topic, with the new end.

An export of an earlier release has no facts, so the submit cannot tell a range's from a live job's until it has pinned the source. It presumes a range, and `checkStart` refuses positions that a live job made,
unless the address has `cuts=none`.

**Cost.** Such a range needs Read on the topic of cuts, and is refused in those two more cases. A pinned range may have one more key.

**Test.** In `ExportsTest`, the two cases that begin with `aRangeFromALiveJobsExport`, and `withoutFactsARangeGoesOnFromARangeOrIfItAsksForItsTimestamps`.
