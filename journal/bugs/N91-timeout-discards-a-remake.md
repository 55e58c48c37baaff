# N91: one timeout of the source discarded a remake's progress

**How it showed.** A review of the code found it. In the simulator, a source that timed out once in every 200 reads kept lost output from ever being made again.

**Cause.** Any failed read had the remake begin anew from its checkpoint, without that worker. A remake that is longer than the time between two timeouts never ended.

**Fix.** After a timeout the worker opens a new reader and reads the cut again, passing over the records that its lane already has. It goes on trying for as long as the remake had run,
which is what beginning anew would cost. A read that fails within a second still ends the try, since the remake's thread would otherwise spin.

Reading a round's input into memory first would allow a pause between tries, but one batch can be larger than the heap.

**Cost.** A worker that alone has lost its source is left out later, by up to the time that the remake had run and one more timeout.

**The same in a rebuild.** The tester of this fix found it in a recovery's rebuild of state. With all checkpoints lost and one timeout in 200 reads, a job of 500 batches committed nothing in 150 s.
A lane now replaces its reader in the same way (`Rereads`). That reader also serves the live batches, but the loop asks it nothing until the replay is over.

The remake's bound would not do here. Kafka's timeout is 15 s, so a rebuild that meets one in its first 15 s would still begin anew each time. A lane therefore tries for as long as its attempt lasts.
Once it has waited as long as the rebuild had run, its worker says that it cannot reach the source, and the coordinator leaves it out unless over half of the workers say so. Only that, or a read
that fails within a second, has the rebuild begin anew. Each new try counts as progress for the watchdog, which would otherwise take a source in the job's jar for stuck code.

A tester of that fix froze a real broker for 32 s after every 10 s, and the rebuild still began anew in each outage. Only the worker that was in a fetch complained, so it looked alone.
The simulator's test had passed because its loop never sees the wait. Now, once leaving a worker out has not brought a rebuild to its end, the coordinator waits for the next as long as the job has rebuilt
since (`Exclusions`). The wait doubles, and so outlasts outages of any length after a few new beginnings. Having an idle worker try the same read would spare those too; it needs a new message, and was not tried.

That costs a worker that alone has lost its source in a long rebuild: it is left out later, by up to the time that the rebuild had run, and a second such worker by up to the time since the first. Live batches are not touched, and nothing was timed.

**Tests.** `LostCopiesTest.aRemakeKeepsItsProgressWhenTheSourceTimesOut`, `soDoesARebuildOfTheState` and `aRebuildOutlastsOutagesThatAreLongerThanItHasRun`. `ExclusionsTest` has the coordinator's part. `SilentSourceTest` shows on real
processes that such a worker is left out; the simulator runs a lane's task in one piece, so its loop never sees the wait.
