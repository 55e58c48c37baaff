# T29: a stopped job's archive took a wrong heir

**Found by** the second independent test of the operator's tools.

**How it showed.** `submit --from` the archive of a stopped job had the same sink, and another jar or one more option. It exited with 0 and wrote other rows to the job's topic, after which no right heir could go on there.

**Cause.** A job counted as an heir if it took a sink over, and only the archived code could take one over. So wrong code was no heir, and met none of an heir's checks. For a running job the sink's seam then refused it. A stopped job's description passed there, as any settled export does.
The same held for the right code with `cuts=none` or a sink of one's own: any value passed, and the job kept no archive.

**Fix.** A job from an archive is an heir if it goes on in any of that job's sinks, whether it takes the sink over or continues at its seam. `JobSinks` reports that fact, and `ArchiveChoice` alone judges the code. An export still goes on in its sink with new code.

**Cost.** New code for a stopped job's sink takes two steps from an archive: the heir, and its upgrade. Such a restore with `cuts=none` or a sink of one's own now writes to the archive, as every heir does.

**Test.** `SameJobTest.theSinkOfAStoppedJobMakesAnHeirToo`.

**A regression of this fix.** Its independent test restored a stopped job with a mistyped password. That heir was held at its first record, but its description no longer said that the job had stopped, so the right
command was refused for good. An heir now keeps that mark until it commits a batch. `SameJobTest.aRestoreThatIsHeldAtOnceLeavesAStoppedJobsArchiveToTheNext` shows it.
