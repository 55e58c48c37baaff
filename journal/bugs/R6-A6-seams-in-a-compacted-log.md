# A compacted log was put together from copies that nobody could compare (R4-A6)

**How it showed.** [The last fix](R5-N187-copies-in-doubt-are-not-served.md) made an old image wait while all later copies were damaged, but only if it had no damage itself. One with damage served keys that had been deleted.

**Cause.** The rule looked at the wrong thing. The danger is not that a copy is behind, but that a log has a *seam*: one donor's old records are followed by another's, who has dropped the tombstone or marker that ended them.
Looking for seams found two more ways to a wrong copy, each with only two bad disks:

- A damaged current copy took its missing segment from an image, if that came first among the replicas.
- An image then vouched for that copy, and so did a younger image for an older one. It was even preferred to the current copy that differed, as "a third that agrees".

**Fix.**

- `Rebuild` notes the first seam. From there, or from the end of the furthest whole copy, the new log must have every offset. Otherwise it is not installed, so the evidence stays. The broker waits, and names the way on: a repair elsewhere, or `right-copy`.
- A broker that waits first mends all its other logs. So brokers with damage in different logs do not wait for each other, which was the reason for the exception.
- A copy is no witness if compaction has taken anything after its end.
- Donors that reach further are asked first.

| option | why not |
| --- | --- |
| Wait whenever no whole copy is later, as before, also with damage | Three brokers with damage in one log would call an operator, though mostly nothing after the seam has been compacted. |
| Drop the image, and take all from the later copies | Those are compacted at different times, so their seam is as doubtful. |

**Tests.** In `CopyComparisonTest`, six cases fail without the fix, from `norAnImageThatIsDamagedToo` on. `damageOnAllThreeNeedsNoOperatorWhereNothingWasCompacted` shows that the refusal spares what can be proved.
