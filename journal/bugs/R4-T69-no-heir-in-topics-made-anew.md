# An archive gives no heir in a sink whose topics were just made anew (T69)

**Found by** the independent test of the operator's tools, at 302f286a. c9991584 has it too. **State:** open.

**How it showed.** A sink's topics, with `TOPIC._batches`, were deleted and created again, and the job went on in them. The cluster was lost before the next archived checkpoint.
The restore was refused that sink in 3 of 3 runs, and told to stop the dead job. The status had shown no lag of the archive. No row was wrong.

**Cause, from reading.** `Bequest.hasMarkers` compares the archived id of that topic, and `Archiver.isNews` counts a new id as no news.

**A fix to consider.** Count it as news, and list no batch in the new topic until the archive has it, as [for an accepted loss](R4-U7-hidden-claim-and-accepted-loss.md). None was tried.

**Test.** None.
