# A lost twin put the checkpoint off (N441)

**How it showed.** `sim/run --workers 600 --drill faults --rate 8000000 --hot 0.05 1`: 13 s after a freeze had ended one twin, ten workers froze, and the job was still 10.7 s behind 13 s later.

**Cause.** The surviving twin put its next checkpoint off by 8 s, so as not to be slowed while the new twin loaded. The next rebuild replayed 16.7 s of batches.

**Fix.** A checkpoint is due when it is due. Test: `BacklogTest.theLossOfATwinPutsNoCheckpointOff`.

Seconds to catch up, in single runs of the simulator before batches were fused:

| | kill | freeze | ten frozen | kill |
| --- | --- | --- | --- | --- |
| 600 workers, 8 million a second, put off | 0 | 1.3 | over 13 | not run |
| the same, not put off | 0 | 0 | 6.4 | 0 |
| 100 workers, 4 million, seed 1, put off | 0 | 0 | 3.3 | 0.5 |
| seed 2, put off | 0 | 0 | 9.7 | 6.1 |
| seed 2, not put off | 0 | 0 | 10.4 | 4.1 |
| seeds 1 and 2, no twins | 0, 0.7 | 2.3, 1.8 | 6.5, 3.5 | 0.7, 2.8 |

In seed 2 the rebuild fell from 3.6 to 0.8 s and the worst lag from 4.5 to 3.3 s. But its 42 workers then lost ground, and **it ended later, over the promised 10 s** (N442). The goal of 5 s is missed.
The delay was [made for real machines](../decisions/twins.md), where a checkpoint slowed the survivor. That was not measured again.

With fused batches, `sim/run --workers 100 --drill faults --rate 4000000 --hot 0.05 2` caught up from the ten frozen in 2.9 s. A seed is another run at another commit, so that does not close N442.
The drill takes two minutes, and is no test.

## Repairing a twin

Neither a repair from lineage nor warm standbys were built. In these runs a new twin took 1.0 to 4.5 s to rebuild after a single loss, and was there for the next fault. The misses are
those of ten workers, which strike both twins: the first twin's recovery decides them. A repair would have helped only the last kill of seed 2.

## N440: a pause counted as a hung disk

A worker that woke from a freeze reported its write as seconds old, before it had heard of the write's end, and was marked down. A write's age now counts
from the waking, plus 1 s. Test: `BacklogTest.aPauseDuringAWriteIsNoHungDisk`.
