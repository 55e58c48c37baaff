# A key with two long lists failed the job for memory

**Found by** the second independent test of the core. **State:** fixed.

**How it showed.** In heaps of 400 MB, one record read one of a key's two lists of 200 MB, and the job failed. Seen in 4 of 4 runs. One list of 400 MB passed.

**Cause.** Page N of all of a key's lists has one tag, so a recall brought both. A list could make room only in its own stores, and a tag stayed while any other store had an entry of it.

**Fix and test.** See [H3](R4-H3-large-values-and-long-lists.md), whose fix had missed this.
