# A new leader let a stopping worker go with its key groups (N550)

**How it showed.** On real processes, a worker got SIGTERM and the leader was killed 0.4 s later. The new leader marked that worker down 130 ms after its election, and the job rebuilt 189 of 256 key groups. Every answer was right.

**Cause.** A new leader hears the latest heartbeats before it has adopted any attempt. A job that knew no attempt, running or earlier, said that it needed nobody.

**Fix.** Such a job needs each worker that says it runs an attempt or holds key groups. Saying that it needs everybody would be shorter, but a job that cannot start would then hold every retirement up.

Test: `PlannedChangesTest.aNewLeaderGoesOnWithTheHandover`.
