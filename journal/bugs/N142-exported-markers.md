# N142: a job that ef2796fd took from an export failed at the exported job's markers

**How it showed.** A tester of the sink's fixes submitted a job from an export on ef2796fd, killed all nodes before its sink was open, and upgraded. The job failed with "has batches of another job from the same export".

**Cause.** Since N120 an opening looks back for markers of a forgotten opening, unless the pinned sink says that it inherits. A pin of ef2796fd never says so.

**Fix.** The opening is told the job's first batch (`LogSink.beginAt`). If the sink's last marker with the job's header lies before that batch, the markers are the exported job's, and the job inherits them.

**Cost.** `LogSink` has one more method, with a default. The opening of a job from an export whose pin does not inherit searches the markers backwards once more, as its submit did. That was not timed.

**Test.** `SinkTipsTest.aJobThatEf2796fdTookFromAnExportIsNotRefusedAtTheExportedJobsMarkers`.
