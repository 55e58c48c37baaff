# N540: on starved cores, the check's own producers refused half a million records

**How it showed.** Two [runs of the outside check](../measurements/outside-check.md#from-6562b28e-on) had 575,388 and 554,853 records without an ack, and passed goal 3 all the same. In [a third](N451-records-before-their-turn.md) it was over 3.3 million, and the goal failed its coverage.

**The wrong guess** was the producers' quota: a large request under a tiny quota mutes its connection for minutes. The stalls did begin at outages, and lasted about 300 s.

**The cause was in the checker.** The first two records show:

| | seed 318664 | seed 124358 |
| --- | --- | --- |
| errors from a broker, or timeouts | 0 | 0 |
| refused at once by librdkafka | 575,388 | 554,853 |
| how far the sender was then behind its schedule, median | 57 s | 37 s |
| of acks that took over 100 s: from the broker's append until the sender saw it, median | 243 s | 291 s |

The sender polled the library only once it had caught up with its schedule. A starved Python thread did not catch up for minutes. An ack that nobody has collected keeps its place in the library's queue of 100,000, so the queue stayed full of records that were long stored.
Takt never saw the refused records. So those runs had far less Kafka load through two or three of their rounds than they claimed. The third's record is gone, so the same cause is only likely there.

**The fix.** The sender also polls after every 100 records. Its schedule is as it was.

**The test.** Goal 3 is now broken if a producer has no ack for 30 s in which HTTP ingest stores and no fault is on. That judge fails both old records, with 227 and 166 s, and `test_a_producer_that_is_held_while_ingest_stores_is_found` gives it a doctored one.
