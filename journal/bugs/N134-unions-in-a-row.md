# N134: twenty unions in a row ran a job out of memory

**How it showed.** A tester of the core split a stream and united it again twenty times. The job failed for lack of memory, with three records of input.

**Cause.** A lane made a copy of a union's later steps for each way into it, and each such step doubles the ways.

**Fix.** From semantics V3, the ways behind a common earlier union get at most 64 copies of a later union's steps, and the rest share the last. Rows and
their order do not change, since a record's path is in the frame and not in the steps.

One copy for all ways would be simpler. But each copy has its own balances of errors, and a busy way would then hide a rare one whose records all throw.

**Cost.** Ways that share a copy share its balances.

**Test.** `StepsTest.manyUnionsInARowKeepEveryRecordAndItsOrder`, with forty.
