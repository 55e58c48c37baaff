# One broker's wrong clock empties the sink

**Found by** the independent test of clients and connectors, at c9991584. **State:** fixed.

**How it showed.** Rows under a minute old were deleted from the topic within 15 s. They were not published again though the store had them, nothing named the loss, and
`stop` exited with 0. Seen in 2 of 2 runs; control, six days ahead, 0 of 1. The manual says that output expires only when most machines agree that it is old, which can be
read to mean only the store's copy.

**To reproduce.** Fill a sink on three of Takt's brokers. Set the clock of the partition's leader over a week ahead for a moment (libfaketime), set it back, and read the
topic.

**Cause, from reading.** `KafkaSinkProvider.pin` sets `retention.ms` to a week, and each broker applies it by its own clock every 10 s. `TipSearch.expired` takes all
before the log's start as expired. `ClaimTopic` avoids retention by age for this very reason.

**Fix.** Each broker asks the others for their clocks every 5 s. Retention by age, and the expiry of producers, go by `AgreedClock`: the time that most clocks have reached, carried
on by the steady clock. Until most have answered once, nothing is old. That covers every topic on Takt's brokers, also existing ones. Trimming by the job would have covered only new sinks, and only while the job runs.

**Cost.** One more request between brokers, which c9991584 does not answer. So an upgraded broker expires nothing until most are upgraded, and Kafka may warn of future timestamps meanwhile.

**A slow clock.** The independent test of this fix set the leader's clock eight days *behind*. It refused the sink's timestamps, the sink dated its rows by that clock, and they expired, in 2 of 2 runs. Brokers now judge timestamps by [one shared time](R4-brokers-share-one-time.md). Your own brokers go by their own clocks.

**Tests.** `ExpiryTest` and `WrongClocksTest` in `broker`.
