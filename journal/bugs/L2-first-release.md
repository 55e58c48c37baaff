# A job's first release deleted input that nobody had read

**How it showed.** With `start=latest`, a range or `--from`, acknowledged records were gone within a minute of the submit, whatever `keep_hours` said. No fault was needed.

**Cause.** The hold was taken at the job's start, and a missing release time counted as 0, so the first release found the delay over and trimmed to that start.
By reading: the hold was taken after the offsets were read, a job from an export never confirmed its trial hold, and only consumer groups were listed.

**Fix.** A hold covers the whole topic. A release only notes a position and starts the delay, and nothing is trimmed beyond a noted release or the latest one. The delay must
pass both on the wall clock and as time that the job has run, so one wrong clock cannot end it. A range trims nothing. A trim announces itself in its hold before it lists the groups,
and a submit takes its hold and then waits for announced trims, so one of the two always sees the other. The leader confirms the hold of every admitted job. Groups of every kind count.

Records before a `start=latest` are still deleted once `keep_hours` have passed. A log is trimmed only from its front, so sparing them would end trimming for good.

**Cost.** The hold's note has two more numbers, and is written every 5 s. A stopped job's delay does not run, and an upgraded job's begins anew. A new job holds the whole topic for its first `keep_hours`. Not timed.

**Test.** `HoldsAndGroupsTest`. It has a share group; no test has a Streams group.
