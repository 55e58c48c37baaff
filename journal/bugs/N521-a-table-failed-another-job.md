# N521: one job's broadcast table could fail another job

**How it showed.** A table filled a heap of 400 MB, and its job failed only because its "jar was loaded last". In the simulator, a neighbour with more keyed state was failed in its place.

**Cause.** The copies of a table counted neither against the room for state nor in the choice of the job that has to go.

**Fix.** A lane reserves three times its copies, which is what a recovery needs, so keyed state goes to disk sooner. A full heap fails a job whose copies take over a fifth of it.

**What is left.** A job that is resumed gets its copies in one batch, before they have been measured. If that fills the heap, the old rules choose.
A table that fits once but not three times runs until its first recovery: 800,000 rows of 80 bytes did so in 400 MB.
With the fix, copies of 61 MB beside a second job still filled 400 MB in a run with a kill and a retirement. Only the table's job failed.

**Tests.** `TableMemoryTest` and `ColdStateTest.stateMakesWayForWhatIsReserved`.

## A table that fitted once failed at its first recovery

The independent test under stress showed it with a million rows of 80 bytes in 400 MB.

**Cause.** After a recovery every lane gets the whole table in one batch. `Inbox` unpacked a batch in stretches only for a stage with one operator, and a table's stage has two. So it took one array of about twice the table.
The owner also recalled all its rows from disk before it made room.

**Fix.** Above 16 MB, each operator of a stage reads the stretches by itself. The owner makes room between key groups. That costs such a batch one unpacking for each operator.

**What is left.** The table still arrives whole, as parcels outside the heap. A stage with records that are out of order, as after timers, is still unpacked whole.

**Test.** `InboxTest.aHugeBatchForSeveralOperatorsIsNeverUnpackedWhole`.
