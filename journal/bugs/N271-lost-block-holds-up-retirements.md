# N271: a block that is lost everywhere holds up every retirement of a worker that is down (open)

**How it showed.** On real processes, three disks of six were emptied, and every job went on. A minute later a fourth worker was killed, and `retire` refused it: a chunk of a stopped job's checkpoint was on no worker.
A stopped job keeps its checkpoints, so that does not pass with the retention. Nothing is lost by the refusal, but it teaches operators `--force`, which checks nothing.

**Cause.** [The census](N220-retire-after-emptied-disks.md#the-census-that-replaced-it) cannot tell a block that only this worker has from one that none has.

| option | why not |
| --- | --- |
| Pass over blocks of which the worker is no holder | It may have stood in for one, or have held the block under an earlier roster. That is the kind of guess that N220 removed. |
| Pass over what can be made again | Only a remake shows that, since the input may be gone. A reader can ask for one of output, and that block then counts. |
| Store which blocks were missing while all workers answered, or when one was given up by force | This would be right. It needs a census after each loss and a stored list with a bound, and was not built. |

**What holds.** In 120 runs of the simulator, on 5 to 7 workers with the input gone, a worker that was down was retired amid kills, empty and old disks, new workers and new leaders. It was given up in 103, and after each of those all output could be read.

**Test.** `RetireTest.aBlockThatWasLostEverywhereBeforeHoldsUpNoRetirement` is expected to fail.
