# N59: another cluster's snapshot went unseen at two kinds of offset

The fix of [N22](N21-another-history-unseen.md) compares the topics at a snapshot's end. In two cases it compared nothing, and brokers went on with the foreign snapshot and named no loss.
Both were found by reading, and shown on folders that a test fills.

| the snapshot ends | the fix |
| --- | --- |
| within one of our batches, as that of a new topic and its partitions | That batch is replayed whole, and the topics are compared. |
| in our last batches, which no broker knows yet to be committed | Such a copy speaks against the snapshot if that knows none of its topics, as one that ends earlier does. Topics that merely differ prove nothing there. |

A start replays each voter's metadata up to once more, which was not timed.

The tests are `norIsOneThatEndsWithinABatch` and `norDoesOneReplaceBatchesThatAreNotYetKnownToBeCommitted` in `LostMetadataTest`.
