# Starting nodes

**The problem.** Each node is a JVM that spends 2.5 to 3 s of CPU on its start. Twenty workers on two cores took
37 s to come up, and tests and restarts pay that again and again. All figures are from a shared 32-core machine
under a load average of 20 to 60, with Java 17.0.15.

| `cluster up`, 4 workers, two runs each in turn | wall | CPU of a worker | `takt status` |
| --- | --- | --- | --- |
| classes from jars | 3.3, 3.8 s | 2.4 to 3.0 s | 1.0, 0.8 s |
| classes from an archive | 2.4, 2.5 s | 1.3 to 1.5 s | 0.7, 0.6 s |

The archive lists what `Rehearsal` loads, which runs every role and a tiny job in one JVM. Making it takes 11 s
and 50 MB.

- **When to make it.** Not in the build: it fits only one JDK and one place, and every edit would cost 11 s more.
  Not in the background: it would disturb the first job on a small machine. So the first `cluster up` makes it,
  and other commands use it if it is there.
- **What failed.** `-XX:ArchiveClassesAtExit` crashed the JVM, in `adjust_lambda_proxy_class_dictionary`. We blamed
  the running threads, but a separate dump from the class list crashed in the same place. Leaving lambdas out of
  the list avoids it.

**Linking ahead.** On Java 25 the archive also holds lambdas and is linked ahead (`-XX:+AOTClassLinking`); older JVMs
refuse the flag and get the plain archive. Three runs each in turn, with 4 workers on 16 cores of a busy machine:

| Archive | `cluster up` | From `submit` to the first commit | A worker's memory |
| --- | --- | --- | --- |
| plain | 3.1, 3.2, 3.3 s | 2.3, 2.3, 2.2 s | 146 to 157 MiB |
| linked | 3.0, 2.8, 2.7 s | 1.9, 1.7, 1.9 s | 148 to 149 MiB |

Keeping the lambdas without linking saved 4% of the rehearsal's CPU time, where linking saved 28%.

An idle worker without the archive held 105 to 110 MB and used 1.5% of a core, among 20.

**Knowing a node's process.** A process id alone may be reused, and a start time shifts with the clock. A node's
command line carries a mark instead. That has one trap: while `setsid` turns into the JVM,
the process has no command line, so a start now waits for that moment to pass.
