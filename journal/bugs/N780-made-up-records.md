# N780: a made-up record hung or ended every worker

## How it showed

A job splits an amount into parts: `for (left = 3; left > 0; left -= in.step()) parts.add(left)`. No real record has a step of 0, but the [rehearsal](../../docs/warm-up.md#a-job-on-kafka) tries that, and a negative one.
Submitted on 8 partitions, it filled the heap of all three workers. They ended, and the job never began.

Without the list, the loop holds the rehearsal's one thread for good. That thread was also the one to look at the limit of 20 s, so the rehearsal never ended. A test showed that. By the code, the worker then joined neither that job nor any later heavy one.
Code that hung only on the practice workers kept a core, since their watchdog was closed after 3 s and needs 5. So would slow code, over the play's burst of 25,000 records.

## The fix

- The search for records runs on a strand, under the watchdog that lanes have (`Audition`). The miniature waits 10 s for its lanes.
- While a job's code sees made-up records, the file `rehearsed-job` names it, and any failure starts the node anew. The next process finds the file, and rehearses the stand-in.
- Code that does not get under 0.2 ms a record within 4 s gets the stand-in. With 0.1 ms and 3 s, the fraud job passed after 0.5 s on one crowded core, but failed in one of three JVMs that shared one. So the limits were widened.
- The log dropped all that a rehearsal's threads said, and so also why the node stopped. It now keeps that.

| instead | why not |
| --- | --- |
| Try no 0 and no sign | Other values can do the same, and the first real one would undo compiled code. |
| Give the thread up | It keeps a core, which may be the worker's only one. |
| Try the records in another JVM first | Every heavy submit would pay for a second cold start. |

## Checked

`RehearsalTest` has the hang in both places, the file and the slow code; each failed before. The restart has no test. On real workers, with all nodes on 4 crowded cores, the hanging job was ready 94 s after its submit, and the one that fills the heap after 65 s.
Each worker started anew once, every row was right, and the next job was rehearsed as usual.

**Open:** that restart, and a function with a side effect that uses no resource, which still sees made-up records.
