# An heir takes a sink over with another registry's ids

**Found by** the independent test of the Kafka sink's fixes. **State:** open.

**How it showed.** An heir, and a job from an export, went on in an Avro sink with a registry that `reconnect` refuses. 20 of 30 rows were then wrong by the new registry, and 10 by the old.

**Cause.** `SinkFacts.Writing` has no schema ids, so `Bequest.appliedTo` takes the fresh ones. [T27](R4-T27-sink-reconnects-to-another-registry.md) covers only `reconnect`.
