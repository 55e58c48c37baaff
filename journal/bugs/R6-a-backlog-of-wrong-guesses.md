# A job whose source often guessed cuts wrong never got out of a backlog

**How it showed.** `testing/sim/run --pairs 4200251` at 3cf5b814 committed nothing in 17 s. The job was unpaired by then, and its source guessed one cut in four wrong. Batch 0 was right in 7 of 11 attempts.

**Cause.** An attempt that is behind reads up to 12 batches as one range, and a wrong guess in any of them ends it before the others commit. After an attempt without a commit the leader waits 1 s, so the backlog and the odds only grew.
We expect Kafka's source not to do this, since a cut that was guessed wrong is stored, and so known to the next attempt. A job's own source may.

**Options.** To run singly after any lost cut would slow the catch-up after each outage of the brokers, since the leader cannot tell the two apart. To let the simulated source remember its cuts would ease the test.

**Fix.** After three attempts in a row that fail on their input without a commit, `FailedTries` has the next 12 batches run one at a time. That adds at most 12 rounds of commits to such an outage, which has not been measured on real machines.

**Test.** `UnconfirmedCutsTest.aBacklogIsCommittedThoughEveryThirdGuessIsWrong`, which commits nothing in 60 s without it.
