# A job ended one worker after another, and left no trace

**How it showed.** A job sent `kill -9` to its own process on one record. Each recovery handed that record to another worker. In the simulator, with workers that start again after 4 s, it ended 69 to 184 processes in two minutes, and was never failed.

**Why no rule can be sure.** Take a run in which the job's code sends the signal, and one in which somebody else sends it at the same instants. Every node sees the same in both. So any rule that fails the first job fails the second, and
one end can never be enough. A rule can only ask for a coincidence that kills which know nothing of the records will not meet.

**Fix.** It has two parts, and only the first acts on a job.

- In the first 50 batches of each attempt of a jar, a lane notes each record's origin in a mapped page, which the kernel keeps however the process ends (`Trails`). The next process in that folder reports it.
  The job fails once three attempts have ended on one record of one stage, in a batch that is still not committed (`TrailEvidence`). A record that two looks, 100 ms apart, find on the lane leaves no trail, so
  an operator may kill a stuck worker any number of times. Neither does an end count at which another job also stood on a record where it had stood before, and [a try that failed and lived](N74-kills-during-an-outage.md) starts the count anew.
- The log names a jar that has lost three workers in a row, of which none is back (`WorkerLosses`). It does not wait for them: see [N71](N71-sound-jar-held.md).

To fail a sound job, three kills in a row must each come within 200 ms of the start of the same record's call, and while that call lasts.

On a real cluster of five workers that a loop started again, a `kill -9` failed its job in 14 s, after six ends. A sound jar beside it then went on, and counted every record.

**Options that lost,** all by argument.

| option | why not |
| --- | --- |
| Fail a job after some losses in a row. | Machines that fail during a recovery look the same, and every job on them is as suspect. |
| Tell the leader of each stage before it runs. | It needs no restart, but a stage can last seconds, so ordinary kills would meet it. |
| Have a process that waits beside the worker start it again. | It would also undo an operator's kill, and `cluster down`. |
| Try the batch in a process that may be lost. | It needs room for the job's whole state once more. |

**Left.** Recoveries are quicker than a worker's start, so the job may end every worker before the first can tell. Workers that nobody starts again tell nothing, so the job is then only named.
The same holds for an end that is not tied to one record: the kernel's OOM killer as memory grows, a sink's thread, or a call that first takes over 100 ms.

**Cost.** Heartbeats have one more field, and a worker's folder has the file `trail`.
Each record costs a test for null, and two stores in those first batches. That was not timed.

**Tests.** `UntracedEndsTest`, `TrailsTest`, `TrailEvidenceTest` and `LastingWordsTest`. `UnrulyCodeTest.aJobThatEndsItsWorkerWithoutATraceIsFailed` asks for a failure at the first end, and is expected to fail. So are
`UntracedEndsTest.itIsFailedBeforeItHasEndedThemAll` and `aJobThatEndsItsWorkersOnNoParticularRecordIsFailed`.
