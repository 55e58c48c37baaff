# N721: an archive waited for the sink, and did not say so

**How it showed.** In the first run of the outside check with a gateway's job, three clusters shared five cores, and the sink fell two minutes behind. The archive's `lag_ms` grew to 165 s while checkpoints counted every few seconds.
Its `trouble` was empty, though the manual says that the status has the reason. I first took it for a store that hangs.

**Cause.** An heir has no output from before its checkpoint, so a checkpoint goes into the description only once the sinks have all rows before it. Only failures of calls counted as trouble.

**Fix.** `Drafter` names that wait once the job has taken a further checkpoint meanwhile. To name it at once would flag every healthy job for a second after each checkpoint.

**Test.** `ArchiveTest.anArchiveThatWaitsForTheSinkSaysSo`.
