# Keys moved after an export that lacks the count of partitions

**Found by** reading; it is what [K12](K12-keys-moved-after-an-export.md) left. **State:** fixed where the topic shows the count. No fix is possible elsewhere.

**How it showed.** A job fills 3 partitions by key, the topic grows to 6, and a job from an export of 0dc1a56 or ef2796fd uses all 6.

**Fix.** The opening fetches once from each of the 8 highest partitions that have records. It keeps the present count if that gives each key its place, and otherwise takes the least count that does.

**What no fix covers.** If another producer has put keyed records in the added partitions, the topic equals one that the old job filled in whole, since those releases stored no producer id.

**Test.** `KeyedPartitionsTest.theyAlsoStayAfterAnExportThatDoesNotSayHowManyWereFilled`.
