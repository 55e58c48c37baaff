# An heir said "long ago" of a recent call (B10)

**Found by** the independent check of clients' records, at c9991584.

**How it showed.** A call from 20 s before the cluster's loss was repeated at the heir. It got 410, "stored and scored long ago", and no word of where its row was.

**Cause.** One sentence served expired batches and those before the heir's first.

**Fix.** The message names the restore and its batch, and says that the rows are in the sink. To answer from the sink would be a feature: its rows may be in another format, and lack their origin.

**Test.** `GoneRowsTest` has the texts.
