# T30: an heir that moved the archive never freed its forebear's input

**Found by** the second independent test of the operator's tools.

**How it showed.** After `submit --from A --archive B` and the forebear's deletion, its hold stayed, and the topic was never trimmed.

**Cause.** A hold goes once a description with a later checkpoint lists its job as a former owner. Each description copied that list from the one before it, and a new prefix has none.

**Fix.** An heir's first description in a new prefix follows the one that it took over, as its code's note did already. Every description also lists the forebear from the job's record, which mends an archive that an earlier release has moved.

**Cost.** One more read of the old description at a move. If an earlier release moved the archive, the holds of jobs before the forebear must still be deleted by hand.

**Test.** `DeletedForebearTest.anHeirThatMovesTheArchiveFreesTheInputOfAllBeforeIt`.
