# N221: after a restore of the metastore, a reader got the rows of the batch's first run

**How it showed.** A review of the code found it, and the simulator confirmed it. Output is lost and made again. Later the metastore is put back from a copy that is older than that output, and the
operator goes on from it, as the manual allows. The batches are committed again, with other rows in their blocks. A holder that lacked such a block served the earlier substitute for it, and the reader took it.

**Cause.** The restored metastore hands out the same epochs and attempts again, so blocks get names that were used before. Originals are told apart by their size and checksum. A substitute was matched by its name alone.
For the same reason a holder would decline a new substitute because it had the earlier original.

**Fix.** A substitute's index is a hash of its original's index, size and checksum (`Substitutes`). Holders and readers both check it. Two blocks get the same 30 bits once in a billion times, and that matters only if they agree in job, fence, batch and shelf.

**The option that lost.** Fences that never repeat would need a clock or random numbers in epochs, which are the versions of a metastore entry.

**Substitutes of ef2796fd** say nothing of their original but the name, so no holder can tell. We first called that impossible, since we looked only at the holder. The reader can tell: only a batch that
ef2796fd or 0dc1a56 committed can have such a substitute, and its manifest shows that, since it names no attempt. So a reader asks for one only for those batches (`Manifest.blocksToRead`).

| option | why it lost |
| --- | --- |
| Never serve them, and make the output again | It loses those whose input is gone. |
| Check the batch's digest, and store them under a new name | About a hundred lines in the remake, and a digest does not say which rows were in which block. |
| Give new blocks names that no old substitute has | It leaves the batches that 721f7938 committed after a restore. |

That leaves a metastore that was put back while ef2796fd itself ran. Its readers had those rows already, and its manual had no way to restore a whole metastore.

**Cost.** Substitutes have new names, in the same files. One of ef2796fd may now be copied to a holder that has the original too. No message changes.

**Tests.** `RestoredMetastoreTest` in the simulator, which gets wrong rows without the fix, and `SubstitutesTest`.
