# N135: a block of 0dc1a56 that had been made again still counted as lost

**How it showed.** A tester of the fixes lost one worker's output of 0dc1a56, read it again, and then lost another's. Each batch lacked only one block, but
the remake was refused.

**Cause.** The check for lost blocks asked the holders only for the original of each.

**Fix.** It asks for the original or a substitute, which has the same rows.

**Cost.** None.

**Test.** `FirstReleaseOutputTest.aBatchsOnlyLostBlockIsMadeAgain`, which now loses two workers' blocks in turn.
