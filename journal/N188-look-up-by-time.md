# N188: a look-up by time believed a damaged batch

**How it showed.** A tester of the brokers' fixes set one bit in a batch's offset, on one broker of three. A job with `start=TIME` began at offset 3,298 for 1,250, and lacked 2,048 records without an error. kcat missed the same.

**Cause.** Only fetches were guarded. Kafka's look-up trusts the indexes, and each batch's offset and newest timestamp.

**Test.** `GuardsTest.aLookUpByTimeBelievesNoDamagedOffset`.
