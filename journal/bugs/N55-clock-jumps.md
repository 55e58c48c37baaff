# N55, N56: a jump of the cluster's time removed all output, or none

Both came with the [correction of a guessed time](L8-wrong-clock.md), and no release has them. They were found by reading, and shown in the simulator.

**N55: how it showed.** A cluster started twice with under half of its workers, 20 s apart. A job with the longest retention, `Long.MAX_VALUE`, then lost its output after 7 s.

**Cause.** While the time is unconfirmed, ages are counted back from 0. The retention and the jump together overflowed, to a time after every stamp.

**N56: how it showed.** A guess that was two hours ahead followed another guess, and was put right. Nothing expired for two hours more.

**Cause.** The jump kept its place in the future, and counted for every stamp until the time had passed it again. After a clock that is years ahead, the disks would fill.

**Fix.** Nothing expires by an unconfirmed time, ages are counted back no further than 0, and a jump lies no later than now.

**Cost.** None.

**Tests.** `CorrectedClockTest`, `ClockJumpsTest`.
