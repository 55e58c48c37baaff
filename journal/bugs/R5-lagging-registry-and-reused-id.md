# A lagging registry brought an old schema back for good

**Found by** reading, in the last independent test of [A18's fixes](R4-A18-another-schema.md). A test confirmed it.

**How it showed.** A registry was wiped, and a job with `start=latest` was submitted. Then the registry gave id 7 to another schema. The server that the job asked had not heard of that, and answered 404. The job read that record and all later ones with the old schema.

**Cause.** An id that the registry lacks got the schema that an earlier series of answers had stored, so that producers can go on with a deleted schema. That answer is final, and a 404 does not say whether the id is gone or has yet to come.

| Option | |
| --- | --- |
| Store at submit what the registry has under reused ids | It helps only where the id was reused before the submit. |
| Use the old schema only up to the partition's end, and then ask again | Those records are still misread, and the topic needs a new kind of record. |
| Wait some seconds, and ask again | A longer lag gives the same wrong rows. |
| Never use an earlier series | That once rejected 100 of 100 records after an old version was deleted. |
| **Use it only if the registry has a later id** | A server learns of ids in their order, so one that has a later id does not lag behind this one. |

**Fix.** From `Semantics.V6`, `SchemaLog.hasLaterId` looks at the subject's latest id and the highest stored one, and only then is the id asked for again. Without a later id the records up to the partition's end are rejected, as for any unknown id, and the next record asks anew.

**Cost.** A job that is submitted after a wipe, or after the newest schema was deleted, rejects the records of producers that still use the lost id. Before, it read them. Nothing tells that case from the lag. Jobs that have stored the id go on.

**Behind a balancer** that proof failed: the question about the later id may go to one server, and both about this id to another that lags.

| Option | |
| --- | --- |
| Ask over one connection | A balancer of HTTP routes each request by itself. |
| Take the subject's list of versions, which is one server's answer | It says nothing of an id that was given out under another subject. |
| Take the list of all schemas | Not every registry has it, and limits and ACLs shorten it without a sign. |
| Compare at submit whether later ids have kept their schemas | A script that fills a wiped registry again gives most ids their old schemas. |
| **Take no absence for a proof** | Chosen. With a later id the batch waits and says why. A lag then ends by itself, with the right schema. For a schema that was deleted for good, `accept=deleted_schemas` uses the saved one. |

The wait needs a permanent deletion, and a producer that still uses that schema, whose records Confluent's own consumers cannot read either. A plain deletion keeps the id readable.
A server that has heard of neither the loss nor the reuse answers with the old schema, just as a registry does in which nothing has happened. That is the assumption that an id keeps its first meaning.

**Tests.** `SchemaLogTest.aServerThatLagsBehindAReusedIdBringsNoOldSchemaBack` and `aJobWaitsForAnIdThatOnlyOneServerBehindABalancerLacks`, on a stand-in. No real registry was run.
