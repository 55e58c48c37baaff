# N151: a wide sink outgrew its entries in the metastore

**How it showed.** A review of the code sized what a sink of 20,000 partitions stores.

- Its progress took up to 43 bytes a log. With an inherited plan that passed the 900,000 of a write once partitions had some hundred million rows. The publisher then threw, at every start.
- What earlier jobs wrote could fill 300 KB of the job's record for each sink, and a submit may fill 300 KB in all. So a job with a wide sink could not be submitted from its export, and the message blamed its options. A running job's record was never at risk, since every request that grows it is checked.
- A sink of over 20,000 partitions was refused only after all its topics had been made.

**Fix.** The progress lists the logs' identities once, and a tip has an index. A log then takes at most 36 bytes while its offsets are below 2^41. A sink that could outgrow the entry fails its job at the opening, with the figures.
Earlier jobs take at most 12 KB of the record for each sink, and the rest [goes to Kafka](L12-inherited-rows.md). The partitions are counted before a topic is made.

**Cost.** Version 2 of the progress of logs has one more field. A user's `LogSink` can no longer open with over about 24,000 logs.

**Tests.** `AppendProgressTest`, `PublishingTest.aJobFailsAtOnceIfItsSinkHasTooManyLogs`, `EarlierJobsTest.allAreWatchedAndTheJobsRecordStaysSmall` and `SinkLimitsTest.tooManyPartitionsAreRefusedBeforeAnyTopicIsMade`.
