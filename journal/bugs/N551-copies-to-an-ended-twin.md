# The workers of an ended twin took no copies (N551)

**How it showed.** In 7 of 90 simulated runs of five handovers each, one took 17 to 22 s in place of 2. All seven had twins. The move waited out its limit for copies, and then carried all its state in the pause.
Any other planned move to such workers goes the same way.

**Cause.** A worker ignored pieces from an attempt below its own fence. A second twin's fence is above the first's, and so is the one with which it is dismissed.

**Fix.** A worker that runs no attempt takes pieces whatever its fence. The fence's real job was to keep late pieces from changing copies that the next plan counts on, and `StateCopies` now sees to that itself.
The coordinator orders no copy while a taker still runs the twin, since each dropped piece would cost a stall of 3 s.

Test: `PlannedChangesTest.theWorkersOfATwinThatHasEndedTakeCopiesAtOnce`, whose handover took 21.7 s before the fix, and must end within 3 s.
