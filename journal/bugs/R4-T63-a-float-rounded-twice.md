# A float was read through a double (T63)

**Found by** the independent tests of 90a5ac5d, as a lead.

**How it showed.** `set --from-job` gave a live job a model in which one nested `float` differed by a bit.

**Cause.** `Trees.parse` made a double of each fraction. The double of 7.038531E-26 lies halfway between two floats, and the tie goes to the one that is further from the digits.

**The same elsewhere.** Each parameter was read so, and so were a tombstone's key, the key of `takt state`, and the test kit's nested columns. The decoders of input parse floats directly.

**Fix.** The parser keeps a number's digits where the two ways differ. Parameters and tombstones do so from semantics V5 on, so that stored batches replay as they ran.

**Cost.** Each fraction in such JSON is parsed three times. That was not timed. Such a parameter changes by a bit when its job is upgraded to V5.

**Tests.** `NewParameterTest.aFloatIsRoundedOnceExceptWhereOldBatchesAreReplayed`, `MessagesTest.aFloatThatADoubleWouldRoundIsTheSameInAKeyAndInANestedColumn`, and on real processes `ModelTest`.
