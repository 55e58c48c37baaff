# `reconnect` gives a sink a registry with other ids

**Found by** the independent test of the operator's tools, at c9991584. **State:** open.

**How it showed.** Rows kept the old schema id, which in the new registry is another schema's. Seen in 2 of 2 runs, on a stand-in registry; the control was a true copy.
The manual demands equal ids, but only a source checks them (`RegistryMoves`).

**To reproduce.** Submit a job with an Avro sink. Start a second registry that has another schema under the sink's id, and run `reconnect --sink ...&registry=OTHER`.

**Cause, from reading.** `KafkaSinkProvider.repin` never asks the registry.

**A fix to consider.** When the address changes, ask the new registry for the id of each output's schema, and refuse unless it is the pinned one. None was tried.

**Test.** Expected to fail: `SinkSuccessionTest.aSinkIsNotReconnectedToARegistryWithOtherIds`.
