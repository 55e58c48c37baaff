# A freeze after a widening costs over 10 s in a drill (N552)

**How it showed.** `sim/run --workers 16 --one-machine 12 --rate 4500000 --cards 5000000 --drill calm,freeze --seconds 30 1`. The job widens from 6 workers to 12, which use 6.3 of the 12 cores. Then one freezes. Single runs:

| | rebuilt | replayed | catch-up |
| --- | --- | --- | --- |
| as above, 11 s after the widening | all key groups | 18 s | 27.8 s |
| 12 workers from the start, no twins | all | 25 s | over 30 s |
| 2 s after the widening, with the pace corrected as below | all | 4 s | 10.3 s |

We first blamed the widening, which the second row refutes.

**Causes.**

- **The checkpoint is old, and that is the simulator's scale.** A record stands for 4,687, but a chunk's header is not scaled. A worker wrote 14 KB where it expected 6, at a pace that was rounded down from 1.6 bytes a millisecond to 1.
  So a checkpoint that was planned for 3.75 s took 13. With headers left out of the pace, and a fractional pace, each took 2 to 4 s. Other drills at a large scale may overstate their catch-up in the same way.
- **All key groups are rebuilt,** since the six earlier workers had dropped their kept parcels, as they do at their cap. The simulator's cap is 256 MiB a lane. A real one is up to 1 GiB, and less with little memory.

**Not fixed.** The corrected pace shifts every drill, and was only tried. The last row still misses the promise, and no real cluster has run this load through a widening and a freeze.

Test: `CrowdedCoresTest.aFreezeAfterAWideningCostsUnderTenSeconds`, which is expected to fail.
