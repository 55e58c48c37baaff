# A freeze after a widening cost over 10 s in a drill (N552)

**How it showed.** `sim/run --workers 16 --one-machine 12 --rate 4500000 --cards 5000000 --drill calm,freeze --seconds 30 1`. The job widens from 6 workers to 12, which use half of the cores. Then one freezes.
All key groups were rebuilt, from a checkpoint that was 18 s old, and the catch-up took 27.8 s. We first blamed the widening, but 12 workers from the start did no better.

**Causes.** One was the engine's. A checkpoint's shortest life was 8.75 s, however soon the room for kept parcels filled. A busy worker with little memory overflowed, and any loss then rebuilt its key groups too.
Now a checkpoint is due once that room is half full, and is written in less time than the other half lasts. Its life is at least 3 s.

The others came from the simulator's scale, which multiplied things that do not grow with the records:

| what | effect | fix |
| --- | --- | --- |
| a chunk's header, in the pace and in the frames of a move | A checkpoint of 3.75 s took 13, and a move's pause 251 ms in place of 22. | `ChunkHeaders` takes it off outside the lanes. |
| the pace, which was rounded from 1.6 bytes a millisecond to 1 | as above | It is a fraction. |
| a kept buffer's own 128 bytes | The room filled sooner. | They are divided by the scale. |
| a checkpoint's index on a disk | Reading 89 KB took 107 ms, and planning a recovery up to 0.4 s longer. | It keeps its size. |

Seconds to catch up, for freezes at different times and seeds:

| | catch-up |
| --- | --- |
| headers off | 8.5, 10.1, 12.5, 12.8, over 15 |
| and a life that follows the room | 2.2, 3.7, 3.9, 11.5, 13.6, 14.2 |
| and the buffers' bytes | eight runs, 2.7 to 9.7 |
| and the pace and the index, with other changes of the time | eight runs, 1.9 to 7.5 |

We had taken all of it for the simulator's doing, which the first row refutes. A lower default scale would have mended the drills too, but changes every drill's load and slows the tests.

**The price.** On 4 workers at 450,000 records a second each, the calm p99 went from 179 to 181 ms at a scale of 200, and from 181 to 193 ms at 1,400. At 5,625, where parcels have twice their real bytes and so the room lasts 3 s, it went from 207 to 329 ms.

Test: `CrowdedCoresTest.aFreezeAfterAWideningCostsUnderTenSeconds`. No real cluster has run this load.

## It came back

The test had passed because a checkpoint counted 20 ms before its freeze. With `--seconds 21` the same drill took 14.5 s to catch up, and after a change of timing the test itself took 12.6 s.

The room for kept buffers lasted 3 s there, and was always over full. The policy took the age of the last checkpoint for the time that the room lasts, and that age was 4.5 s at least, since the writing takes so long.
It now counts only the batches that the committer's worker still keeps. Freezes after 20, 21 and 22 s then take 10.7, 4.6 and 7.0 s.

**So it is not mended.** On cores this busy a checkpoint takes over 3 s to write, whatever is asked of it, and a loss just before one counts rebuilds all key groups from 7 to 9 s back. Ordering a checkpoint at the start of an attempt whose room is half full did not help.

## A quicker start where room is short

Another change of timing made the test fail again, with 13.2 s. A checkpoint that was planned to take 1.3 s began at a quarter of that pace, like any other, and so outlasted the room that it was ordered to save.
Where that room is half full it now begins at half of its pace. One run each:

| a checkpoint begins at | seconds to catch up from a freeze after 21, 22, 23 and 24 s | calm p99 on 4 crowded workers | their worst row in a restart, two seeds |
| --- | --- | --- | --- |
| a quarter | over 12, over 12, over 12, 7.3 | 199 ms | 363, 277 |
| **half** | 4.0, 8.1, 10.4, 3.7 | 277 | 317, 399 |
| its full pace | 3.7, 4.4, 9.6, 11.9 | 293 | 391, 411 |

With no slowdown at all while room is short, the restart put the job 2 s behind. **It is still not mended:** a loss within seconds of the widening, or just before a checkpoint counts, can take 10 to 13 s.
