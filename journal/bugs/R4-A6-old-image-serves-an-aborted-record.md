# An old image served an aborted record whose key was committed again

**Found by** the independent test of [the comparison of compacted copies](R4-N187-compacted-copies-are-compared.md).

**How it showed.** A broker returned from an image taken within a transaction. That had since been aborted and compacted away, and the same producer had committed the key. The copy passed as right, and once it led, a `read_committed` consumer got both values.

**Cause.** `SameContent` gave a record the fate of its producer's next marker. With the abort gone, that was the later commit, so the record counted as committed and replaced.

**Fix.** A marker proves nothing across a gap that another copy's cleaner may have made. A copy's own cleaner keeps a marker for as long as any of its records, so the gaps of a copy that was found right do not count. If only this copy has a record with such a doubtful commit, it is replaced by the copy that agrees with it otherwise. That is right whether the record was aborted or replaced.

| option | why not |
| --- | --- |
| Go by producers' sequence numbers or epochs | Markers take no sequence number, and only the second version of transactions raises the epoch each time. |
| Doubt only the gaps beyond the copy's end | A start that fails between a rebuild and its comparison forgets that end, and earlier releases have followed across such gaps. |
| Count the copies as different | A third, damaged copy could then be taken in place of the one that agrees. |

**Cost.** A sound copy is sometimes fetched anew: at its first comparison, or if its broker stopped within a transaction, when the others have compacted further.

**Tests.** `CopyComparisonTest.anImageFromWithinAnAbortedTransactionIsReplacedThoughItsKeyWasCommittedLater`, four more cases of `aWrongCopyIsReplacedAndSpreadsNowhere`, and `aCopyIsNotReplacedTwiceForGapsWithinItsTransactions`. On three real brokers, the consumer got the aborted value before the fix, and only the committed one after it.
