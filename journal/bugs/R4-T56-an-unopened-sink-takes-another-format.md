# An heir's sink took another format before its first row (T56)

**Found by** the independent test of the operator's tools, at 90a5ac5d.

**How it showed.** A cluster was lost in a job's first seconds, after commits and before its sink was opened. A restore with `format=csv` was accepted, and wrote CSV where the job would have written JSON. No row was lost or repeated.

**Cause.** A sink's facts had its `format` and `key` only once it was opened. The check was there, and had nothing to compare.

**The same elsewhere.** A job from an export that was exported again before it opened its sink also lost them. The next job could then add CSV to a topic that had JSON.

**Fix.** The facts always have `writing`. c9991584 reads them as it does those of an open sink.

**Cost.** A job from the export of one that never wrote needs a new topic to change its `format` or `key`. What an earlier release has archived of an unopened sink still has nothing to compare.

**Tests.** In `SinkSuccessionTest`, `aTopicKeepsItsKeyAndFormatBeforeItIsOpened` and `aTopicKeepsItsFormatPastAJobThatNeverOpenedIt`. The loss of a real cluster in those seconds was not run again.
