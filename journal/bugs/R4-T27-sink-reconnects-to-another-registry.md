# `reconnect` gives a sink a registry with other ids

**Found by** the independent test of the operator's tools, at c9991584. **State:** open; fixed in part.

**How it showed.** Rows kept the old schema id, which in the new registry is another schema's. Seen in 2 of 2 runs, on a stand-in registry; the control was a true copy.
The manual demands equal ids, but only a source checks them (`RegistryMoves`).

**To reproduce.** Submit a job with an Avro sink. Start a second registry that has another schema under the sink's id, and run `reconnect --sink ...&registry=OTHER`.

**Cause, from reading.** `KafkaSinkProvider.repin` never asks the registry.

**Fix.** When the registry's address changes, `reconnect` registers each output's schema there, as a submit does, and is refused unless it gets the pinned ids.
A new login for the same registry asks nothing.

**Cost.** A refused `reconnect` may leave the schemas in the other registry. The ids of schemas that upgrades have replaced are not compared.

**Test.** `SinkSuccessionTest.aSinkIsNotReconnectedToARegistryWithOtherIds`.
