# B12: a short description or inherited pack was not written again

**Found by** the independent test of the operator's tools. After 150 s the object was still short, and the archive gave no heir.

**The description.** `Title` gave up at damaged bytes, since they might be an heir's, though it took a missing object for free.
Now both count as lost. The job writes its description again, unless a deed says that it has an heir. Bytes with a right checksum are never replaced, since a later release may have written them.
A job at rest looks once a minute.

**The pack.** An inherited pack has blocks that the heir never imported, such as its forebear's index, so no worker could make it.
`Drafter` now has a pack stored without them, and names that in its place once it is there. Uploading all state anew at each takeover would have been simpler, and would hold an heir's first batch up for as long.

**Test.** `ArchiveRepairTest`.
