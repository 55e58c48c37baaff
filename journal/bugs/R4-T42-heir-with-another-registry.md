# An heir takes a sink over with another registry's ids

**Found by** the independent test of the Kafka sink's fixes. **State:** open; fixed in part.

**How it showed.** An heir, and a job from an export, went on in an Avro sink with a registry that `reconnect` refuses. 20 of 30 rows were then wrong by the new registry, and 10 by the old.

**Cause.** `SinkFacts.Writing` has no schema ids, so `Bequest.appliedTo` takes the fresh ones. [T27](R4-T27-sink-reconnects-to-another-registry.md) covers only `reconnect`.

**Fix.** The facts have each output's columns and id. A job that goes on in the same topics registers those old schemas, and is refused unless it gets the old ids (`SchemaIds`). Comparing its own ids would refuse new code with more columns.
Facts of c9991584 have no ids, so the id in the job's last row of each topic is held against the new one.

**Cost.** Version 3 of the facts for Avro and Protobuf. From an export of c9991584, code with other columns needs a new export or `accept=unchecked_export`. A mirror of the topics is not checked.

**Test.** `SinkSuccessionTest.aSinkIsNotReconnectedToARegistryWithOtherIds`.
