# Java's `Gateway` gives up within milliseconds on 429

**Found by** the independent test of clients and connectors, at c9991584. **State:** open.

**How it showed.** In a broker's freeze of 12 s, about 150 calls threw at once, with `isOpen()` rightly false. The manual promised retries for 30 s, and its table and its
Python example retry a 429. Seen in 2 of 2 runs (control 0 of 1), and 399 times in a run under faults.

**To reproduce.** Call `Gateway.decide` steadily, and freeze the broker for over 5 s. Any stall that makes each gateway answer 429 once will do.

**Cause, from reading.** `GatewayCall.tryAgain` gives up after one round that had a 429, if nothing may be stored.

**A fix to consider.** Retry with pauses until the call's patience ends. But giving up looks deliberate, since `GatewayTest.aRefusalEndsACallThatHasStoredNothing` demands
it. Either that test's case for 429 or the promise has to change. None was tried.

**Test.** Expected to fail: `GatewayTest.aCallOutlastsARoundOfRefusals`.
