# One sample of load convicted a worker in a backlog

**Found by** `SlowDisksTest.noWorkerIsLeftOut`, when [the dry run](../decisions/dry-run.md) moved a job's start by a few milliseconds.

**How it showed.** With all disks equally slow, a worker was left out 54 s into a backlog, in one of six seeds.

**Cause.** In a backlog, a worker is excused if any sample of the last 10 s shows it only busy. But samples were taken only once the charge was complete, so the first one decided alone. Where stages take seconds, a second's load says only whose turn it was.

**Fix.** Samples are taken from the first charge on, and the excuse holds for their first 4 s. The first half alone mended nothing, since two reports of long stages make a whole charge.

**Cost.** A very slow worker in a backlog that it did not cause stays up to 4 s longer.
