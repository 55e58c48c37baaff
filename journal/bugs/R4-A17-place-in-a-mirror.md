# A17: an heir began at the wrong record of a mirror

Found by the independent test of the operator's tools. A later one found the expired partition and the dropped skip.

## How it showed

| the mirror | what happened |
| --- | --- |
| lagged between two equal values of one millisecond, 189 offsets apart | It was accepted as exact, and 189 of 200 cards were charged twice. |
| was exact, with those values | It was refused for a repeat, and `accept=inexact_mirror` charged them twice too. |
| ended in a repeat of records from before the position | It was accepted, and 100 cards were charged twice. |
| had lost the first unread records of a partition whose read ones had all expired | It was accepted, and those were never scored. So was an empty topic that a mistyped name had made. |

## The cause

The two sides counted differently. `Landmarks` counted equal records within 64 offsets, and `MirrorSearch` from the millisecond's first record. The search for repeats began at the position, and so never saw the first copies.
For an empty partition, "the mirror has no older record" was taken for proof.

## The fix

A place is "after the n-th record with this timestamp and value", and both sides now count from the first record that has reached that time. That needs no key, so it holds for keyless records and tombstones too.

| case | rule |
| --- | --- |
| That record lies over 4 MiB back, as after one stamp from the future | The count is cut short. If it found several, the landmark is marked ambiguous, and the submit is refused. |
| A landmark of c9991584 | It cannot be told from a new one. So a mirror with other offsets is refused if it ends within the landmark's millisecond, after the place. |
| Repeats | The search begins as far before the place as it goes after it. A repeat that ends before the place does not count. |
| A partition without records | It is exact only if the mirror has the very offset. |
| A skip of a later record | It names an offset of the old topic, so it is still dropped. The submit now says so. |

| instead | why not |
| --- | --- |
| Add the key to the checksum | It passes the first case, and no case without keys. |
| A digest of the last 64 records | A run of equal records matches it at every offset. |
| Count without a bound | One wrong timestamp would have the leader read the whole log at each checkpoint, and the archive would fall behind. |
| A new version for every landmark | A leader would write what the old release cannot read, before the upgrade is complete. |

**The cost:** one more request for offsets and one more fetch for each partition at an archived checkpoint, and up to twice the reading at a submit.

**What is left.** A landmark whose count missed an earlier twin still matches that twin, if the mirror ends between the two and either ends exactly on it or has a later timestamp after it.
That takes a landmark of c9991584, for which nothing more was stored, or a twin over 4 MiB back with no third between, or one that the job's topic has trimmed.
The independent test of the fix found the last. No fix is possible for it: the trimmed records are gone when the landmark is made, and with other records in their place the same mirror is exact. It has a marked test.

That test also found that a mirror which ends in only the *first* record of a repeat was accepted. `RepeatSearch` asked for two, and now one is enough at the mirror's end. A sound mirror that ends in a producer's own repeat is then refused until its next record comes.

## Tests

`MirrorTest` has each row of the first table, with periods of 1, 2 and 189 records, the old landmark and the ambiguous one.
