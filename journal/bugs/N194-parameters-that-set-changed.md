# N194: `set` confirmed values that it had changed

**How it showed.** A tester of the clients set a float to `1e39`, and the job saw an infinity. Of a key that was given twice the last counted, and the key `null` was
taken for a map with whole numbers as keys.

**Cause.** `Trees` encodes a parameter's JSON without those checks.

**Fix.** `ExactJson` refuses such a value when it is set. Values that are stored already are read as before, so replays and upgrades do not change.

**Cost.** None.

**Test.** `NewParameterTest`, which also shows that the earlier check takes each of these values.
