# A sound join of large records stalled its workers (T65)

**Found by** the independent test of the core, at 302f286a. [T48's fix](R4-T48-a-sound-record-blamed-for-its-block.md) had brought it in.

**How it showed.** With records of 6 MB and 0.9 s a pair, a light job beside the join had 205 of 422 batches over 400 ms. With heaps of 400 MB, a worker ended.

**Cause.** The watchdog asks each lane for its activity once a second, on the event loop. That answer had come to include the JSON of both records, since a pair's skip is its hash.

**Fix.** An activity has a cheap part, by which looks are compared, and a detail. The watchdog makes the detail once, after five looks at the same pair.
To make it on the lane's thread would cost every pair that JSON. To make it at the first standstill would still hit pairs that take a second.

**Cost.** A pair that hangs gets its name 4 s later. A sound pair that takes over 5 s still costs the loop its JSON once.

**Tests.** `StuckCodeWatchdogTest.aCostlyDetailIsMadeOnceAndNotForCodeThatIsOnlySlow` and `ActivityTest`.
