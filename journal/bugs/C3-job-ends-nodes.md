# One job's code stopped the whole cluster

**How it showed.** A parameter's check that did not return hung each leader in turn. An `AssertionError` from a jar's source, or `System.exit` on one record, ended every worker.

**Cause.** The check ran on the loop. Each place that called a job's code caught its own list of types. Any exception on the loop ended the process, and recovery handed the same input to the next.

**Fix.**

- The check runs on a thread of its own, under the trial's time limit. `JobCode` takes any `Throwable` on a strand, and `JarConnector` turns a connector's errors into exceptions.
- A job has a containing `Scope` on each worker and on the leader. A worker halts the attempt at once, and then frees all it holds of the job. The leader drops the job's
  supervisor, fails the job from its stored record, and starts a new one. A closed scope sends no write, so a call that was under way cannot go on to commit.
- `JobExits` rewrites a jar's calls of `exit` and `halt` as its classes load. A security manager would catch more, but Java 24 has none.
- `JobExits` also puts a check before each `Method.invoke`, so a halt by reflection throws.
- An exit by reflection and a crash cannot be undone, but both can be held up. A shutdown hook holds an exit for 5 s. The flag `OnError` keeps a crashed JVM's other threads running for 2 s, and `JobEnds` looks for its report every 20 ms.
  The thread's context class loader names the job, also on a thread that the job has started. The node has that job failed, or refuses the request that ran the code, and starts anew.

The first version let the watchdog find an exit. That takes 2 s and a stack trace, and so a pause of the JVM, which never ends after a crash in `Unsafe`. On four workers, five jobs that crashed so on one record each
failed within 0.22 to 0.44 s of the send, and ended one worker, which came back. Fifty such records in one batch ended three at once. All came back, and a sound job beside them went on.

**The boundary failed sound jobs.** One exception in a job's scope failed that job, though the node might be at fault, where ef2796fd had only lost the node. Now the first makes the worker load the job again, or the leader fence it under a new supervisor.
A second on the same node within an hour fails the job. The simulator still ends a run at the first, so that this hides no defect.

**Ends without a trace** have [their own file](C3-ends-without-a-trace.md).
If a pause of the JVM begins between a crash in `Unsafe` and the next look, that worker says nothing either, and the next one to crash has its turn.

**Cost.** A crash that no job has caused keeps its node for 2 s longer. A node that has loaded a jar looks at one file 50 times a second. Each class of a jar is searched for three names as it loads. Neither a batch's way nor that was timed.

**Tests.** `ContainmentTest` and `UnrulyCodeTest`.
