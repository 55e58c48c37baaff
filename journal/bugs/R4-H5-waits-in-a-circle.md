# H5: job, sink and archive waited for each other

**Found by** the independent test of archives, and the independent check of records.

| how it showed | cause | fix |
| --- | --- | --- |
| An upgrade that was to mend the job's own sink left it `stopping` for good. | The old code had to publish all before the new could start. | The job changes over at once. While the archive lacks a change, an attempt that runs no batch publishes. |
| After the last batch, an upgrade never ended. | No attempt ran before the archive had the new code, and that waited for the sink. | The same attempt. The description keeps the old code, which ran all batches. |
| `stop` of an heir that was catching up never ended. | It waited for a takeover, which waited for later batches. | It also ends if a sink lists batches beyond the heir's last (`SinkAhead`). |
| An upgrade halted the job while only the workers lacked the store. | The leader's write passed as proof that the store works. | An upgrade or a file begins only once a worker has written an empty pack. |
| An upgrade paused a job for nine minutes (N904). | It waited for a sink that was far behind. | A running job's upgrade is refused until its sinks of logs are within 5 s of where it was asked for. |

The attempt that only publishes starts after a second. Most changes are archived sooner, and would else pay for two attempts.
Refusing the heir's stop would have been less code, but an operator who has restored the wrong thing wants just that stop.

**A fault of that fix.** Its independent test stopped an heir with two sinks, of which one was ahead and one slow. `stop` exited with 0, and the slow topic had 333 of 363 committed rows.
`SinkAhead` took the furthest listing of all sinks. It now asks each, and ends the stop only once every opened sink of logs has all committed batches. It does not wait for other kinds of sink.
The same case now gives 342 of 342 rows. It has no test in the suite.

**What stays.** If the store fails between a change's start and its write, the job runs no batch until the store is back: the write may have happened, so neither value is safe. It now publishes meanwhile.

**Cost.** One more write for each upgrade or file. An upgrade that takes over a second to archive has one more attempt.

**Test.** `ArchivedChangesTest`.
