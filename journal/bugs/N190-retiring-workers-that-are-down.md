# N190: `retire` gave up the last copy of a block

**How it showed.** A tester of the operator's tools shrank six workers to three, with no fault and no `--force`: stop one, retire it, empty its disk, then the next. Each
command succeeded in 1.5 s. Afterwards 600 of 24,000 committed rows could be read.

**Cause.** A worker that was down was written off at once, if fewer were down than there are copies. One that had just been written off no longer counted, although repair
had not replaced its copies.

**Fix.** Such a worker stays in the roster as down and retiring. It is written off once every worker that answers reports that the holders have confirmed all blocks that
it had when it learned of the current roster, and none misses a block. `blocksShort` could not serve, since it never reaches zero while a job writes. A worker that goes
down during its retirement now leaves by the same rule. Workers that have lost their disks count too; see [N220](N220-retire-after-emptied-disks.md).

**Cost.** The command takes as long as the repair: 11 s in the tester's case. A heartbeat has one more field.

**Test.** `RetireTest.workersThatAreDownRetireOneAfterAnother` in the simulator, which loses output without the fix, and `aWorkerThatIsDownLeavesWhileAJobKeepsWriting`.
