# T2: an open transaction shortened a range

Found by the independent test of clients and connectors.

**How it showed.** 100 plain records were acknowledged before a past `end`, and another producer had a transaction open after the tenth. `submit --wait` exited with 0 after 10 records. A moment later the same command read all.

**The cause.** `Beginning.rangeUntil` pinned the last stable offsets as the range's ends, whatever lay behind them.

**The fix.** For an `end` that is a time, the submit waits until each partition's stable offset has passed what was written, or a committed record that ends the range. After 5 s it is refused, and names the offset.
The first form believed Kafka's search by time. The independent test of the fix showed that this also finds a transaction's marker, which has the broker's time, so the record is now read.

| instead | why not |
| --- | --- |
| Pin the high watermarks, and let the readers wait | A producer that has crashed holds the job for its transaction's timeout, up to 15 minutes, and a range's reader expects its records to be there. |
| Wait for `end=latest` too | With transactions of a minute, no such submit would ever pass. "Latest" means the end of the committed records, as it does for `start`. |

**The test** is `RangeEndTest`.
