# T3: a job fed on its own sink

Found by the independent test of clients and connectors.

**How it showed.** A slip gave the sink the source's topic. One payment was scored about 200 times in 15 s, and the input was spoilt for every job on it. So it was where the source was the sink's `TOPIC.OUTPUT`.

**The cause.** Nothing compared a sink's topics with the sources'.

**The fix.** `JobSinks.pin` refuses a sink if any of its topics has a source's name and id. Addresses alone would miss two names of one cluster, and names alone would refuse a copy between two clusters. Brokers without ids are compared by address.
A loop through two jobs is not looked for, since it can be meant.

**The cost.** A job that fed a few rows back on purpose now needs a second job for that.

**The test** is `KafkaJobsTest.aSinkThatWouldWriteToTheJobsInputIsRefused`.
