# N502: after an outage, large state waits 10 s for a worker that stays down

**Open.**

**How it showed.** In simulator seed 7800528 at e0b57696 all power is lost, and one worker of four is deaf afterwards. Two jobs with state on disk had committed nothing 10 s after the storm.
`StateOnDiskTest.afterAnOutageTheJobCatchesUpWithoutAWorkerThatStaysDown` catches up in 10.7 s.

**Cause.** `MemoryNeed` waits until no worker has come for `ARRIVING_MS`, 10 s, if no worker holds any of the state and it takes over a third of their room. State on disk always does.

**Why it is left.** The wait is meant: a start on the first few workers loads all state there, and then moves it. A shorter wait would pass the test, and cost that on machines that boot unevenly.
The fix is to weigh the wait against the time that the missing workers' share would take to load.
