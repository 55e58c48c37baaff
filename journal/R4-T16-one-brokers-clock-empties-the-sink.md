# One broker's wrong clock empties the sink

**Found by** the independent test of clients and connectors, at c9991584. **State:** open.

**How it showed.** Rows under a minute old were deleted from the topic within 15 s. They were not published again though the store had them, nothing named the loss, and
`stop` exited with 0. Seen in 2 of 2 runs; control, six days ahead, 0 of 1. The manual says that output expires only when most machines agree that it is old, which can be
read to mean only the store's copy.

**To reproduce.** Fill a sink on three of Takt's brokers. Set the clock of the partition's leader over a week ahead for a moment (libfaketime), set it back, and read the
topic.

**Cause, from reading.** `KafkaSinkProvider.pin` sets `retention.ms` to a week, and each broker applies it by its own clock every 10 s. `TipSearch.expired` takes all
before the log's start as expired. `ClaimTopic` avoids retention by age for this very reason.

**A fix to consider.** On Takt's brokers, turn retention by age off and trim by the cluster's agreed time. Or publish again, or fail by name, when rows that are younger
than the retention are gone. None was tried.

**Test.** None yet.
