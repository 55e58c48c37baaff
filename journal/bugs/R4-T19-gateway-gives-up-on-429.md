# Java's `Gateway` gives up within milliseconds on 429

**Found by** the independent test of clients and connectors, at c9991584. **State:** fixed.

**How it showed.** In a broker's freeze of 12 s, about 150 calls threw at once, with `isOpen()` rightly false. The manual promised retries for 30 s, and its table and its
Python example retry a 429. Seen in 2 of 2 runs (control 0 of 1), and 399 times in a run under faults.

**To reproduce.** Call `Gateway.decide` steadily, and freeze the broker for over 5 s. Any stall that makes each gateway answer 429 once will do.

**Cause, from reading.** `GatewayCall.tryAgain` gives up after one round that had a 429, if nothing may be stored.

**Fix.** The promise holds. A refused call pauses for 0.2 s, doubling to 1 s, until its patience ends. It begins no round in its last half second, since a try that is under way at the end would turn a clear refusal into an open outcome.

**Cost.** Under overload a caller waits instead of failing at once, and asks each gateway about once a second. `decideAsync` takes a shorter patience.

**Test.** `GatewayTest.aCallOutlastsARoundOfRefusals`. `aCallThatIsRefusedUntilItsPatienceEndsHasStoredNothing` replaces the case that demanded giving up.
