# N250: an outage under sixteen wrappers was a reject

**How it showed.** It was found by reading, before a release, and shown by a test. A helper that tries a call again and wraps each failure around the last gives a long chain of plain `RuntimeException`s. With a `ConnectException` at its root, the record was rejected.

**Cause.** Takt looks at 16 exceptions of a chain, since a chain may be a circle. All 16 were mere wrappers, and "every cause is about values or a wrapper" held without any being about values.

**Fix.** A chain that goes on beyond those holds the batch, as every doubt does. Following it to its end would have changed what the replays of V2 and V3 reject, which share the walk.

**Test.** `RejectRuleTest`, with 15, 16 and 100 wrappers.
