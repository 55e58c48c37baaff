# N502: after an outage, large state waited 10 s for a worker that stayed down

**How it showed.** In simulator seed 7800528 at e0b57696 all power is lost, and one worker of four is deaf afterwards. Two jobs with state on disk had committed nothing 10 s after the storm.

**Cause.** `MemoryNeed` waited until no worker had come for 10 s, if no worker held any of the state and it took over a third of their room. State on disk always does.

**Fix.** Waiting saves only the later move of the missing workers' share. So the job waits as long as that move would take, and at most 3 s after the last arrival. Two constants went.
Machines that boot more than 3 s apart now cost a move.

Test: `StateOnDiskTest.afterAnOutageTheJobCatchesUpWithoutAWorkerThatStaysDown`, which took 10.7 s before.
