# N8: tests that failed by chance

**How it showed.** CI failed in `MetastoreTest.aWriteAppliesWholeOrNotAtAll`: a write of a megabyte was answered `UNKNOWN`, with no fault.

**Cause.** The test was wrong. A client that calls steadily moves to a spare member when its own is 15 ms later than usual, and a write that is under way is then
`UNKNOWN`, as `Metastore` allows for any write. On a busy machine that met 3 of 20 such writes, each with "another member answers sooner" in the log.

**Fix.** `TestClient.settle` finds out what became of each try, by a mark in the same write, and repeats only a try that it has fenced out. The assertions are the same.
On one core the old test failed 2 runs of 8, and the new one none.

**With 250 runnable threads on 32 cores,** five tests of the Kafka sink failed because their first look at a partition gave up after a second, as the sink is meant to.
A publisher looks again, and `PatientLogs` now does so in the tests, after silence only. It also settles a write that got no answer, by a look.

**By reading.** Brokers and PostgreSQL were given ports that had been free a moment before, which any other test could take meanwhile. `ReservedPorts` holds them.
Tests that made a topic anew could go on while the broker still described the old one. `SharedBroker.createTopic` waits for the new id.

**Cost.** None to the product.
