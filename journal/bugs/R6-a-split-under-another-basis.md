# With pairs, a wrong guess of a cut failed a sound job as impure

**How it showed.** `testing/sim/run --pairs 731963` at 24d3ac7f ended with `partners split hot keys differently in batch 7`. Nothing wrong was committed.

**Cause.** Our guess was that the guard runs before bases are compared. They were compared, but at the wrong batch. A member took a frame of the second round if the bases agreed at the last batch in which *it* knew of a split.
In a backlog one frame had batches 3 to 7. All members had split in batch 3. One, misled by a wrong cut in 6, had also split in 7. The others compared at 3, took its frame, and found a digest for batch 7 that they had no total for.
The comparison was made that early because a relay's note had no levels for batches that the relay had passed over without a frame.

**Fix.** A relay of the second round gives its own levels for its whole range, so frames are compared at their end, as in every other round. That a batch has no split is a claim, and needs a basis like any other.

**Test.** `PairedBatchesTest.aWrongGuessThatSplitsAKeyIsNotTakenForImpureCode`. It passed without the fix until it had a lone member: while all pairs are whole, hedged frames stay on their own side, and the misled never meet the others.
