# N675: the leader did not hear that a lag had ended

**How it showed.** Among 600 simulated workers, a twin started up to 3.9 s after its job was on time. Once a checkpoint counted meanwhile, and the twin could no longer be repaired.

**Cause.** The committer reports once more after a lag. It noted that report as made whenever its state was read, and not only heartbeats read it: so do the simulator's judge, and a real worker while it rehearses. The next routine heartbeat is up to 4.8 s away.

**Fix.** A reading can only add to the need for a report, and the timer that reports clears it. The twin of that drill now starts after 0.9 s. It shows only among hundreds of workers, and has no test.
