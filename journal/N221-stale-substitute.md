# N221: after a restore of the metastore, a reader got the rows of the batch's first run

**How it showed.** A review of the code found it, and the simulator confirmed it. Output is lost and made again. Later the metastore is put back from a copy that is older than that output, and the
operator goes on from it, as the manual allows. The batches are committed again, with other rows in their blocks. A holder that lacked such a block served the earlier substitute for it, and the reader took it.

**Cause.** The restored metastore hands out the same epochs and attempts again, so blocks get names that were used before. Originals are told apart by their size and checksum. A substitute was matched by its name alone.
For the same reason a holder would decline a new substitute because it had the earlier original.

**Fix.** A substitute's index is a hash of its original's index, size and checksum (`Substitutes`). Holders and readers both check it. Two blocks get the same 30 bits once in a billion times, and that matters only if they agree in job, fence, batch and shelf.

**The option that lost.** Fences that never repeat would need a clock or random numbers in epochs, which are the versions of a metastore entry.

**What is left.** A substitute that ef2796fd stored says nothing of its original but the name, and is still served by that. Its bytes are the same whether the original is the block that is asked for or an earlier namesake, so no holder can
tell. To ignore all such substitutes would lose those whose input is gone.

**Cost.** Substitutes have new names, in the same files. One of ef2796fd may now be copied to a holder that has the original too. No message changes.

**Tests.** `RestoredMetastoreTest` in the simulator, which gets wrong rows without the fix, and `SubstitutesTest`. Its `oneOfAnEarlierReleaseIsServedOnlyForItsOriginal` is expected to fail.
