# T40, A13, A18: a unit of time, or a schema, depended on what other jobs had stored

**How it showed.** A job that reads a time as a `long` took its unit from the oldest stored schema. So its next jar could take another job's unit, and deleting
the topic of schemas could change it. Apart from that, a job for which c9991584 had stored another context's schema went on swapping values.

**Cause.** The pin had units only where the subject's latest schema gave them at submit. The rest came from a topic that jobs share and users may delete.

**Fix.** Under V6 only the pin's `units` count (`FieldUnits`). Each field that any revision reads as a number has an entry, and an entry never changes.

| option | |
| --- | --- |
| Add to `time_units` | Replays under V5 would read other units than they ran with. |
| Pin only the fields that have a unit | An upgrade could not tell a new field from one that the old code reads as milliseconds. So those get an empty entry. The cost: an upgrade that reads a new number is not live. |
| Always take the latest records' unit | Those may be the very records that the job rejects. So what the earlier rules held comes first. |
| Take the topic's end | A job that lags has not read it. Only a submit looks there. |

**Cost.** A job that is submitted before its topic has any schema or record reads milliseconds, and rejects microseconds by name.
Where a tolerant job's records are gone and its schemas disagree, it gets milliseconds too.

**Another context's schema.** The first upgrade to V6 compares the stored schemas with the registry. To refuse the upgrade would leave the old code writing wrong rows, so the job fails.
Any difference would also stop a sound job whose id was given out again. So it fails only if the default context still has the stored schema, and the subject has another.
A test across a real upgrade then resumed such a job. It committed 402 more records, since a refused upgrade waits a minute to try again. To try sooner would still let some through, so `resume` is refused (`SemanticsUpgradeTest.norCanSuchAJobBeResumed`).

**A lagging server.** A job that is submitted after an id's reuse begins a new series. If the registry then lacked the id for a moment, the old schema stood in for good.
The submit has just seen the new schema, so it now stores it.

**Tests.** `UpgradedSchemasTest`, `MisfitsTest.onlyThePinGivesAUnit`, `SchemaLogTest.norIfTheSubjectHasAnotherName` and `aServerThatLagsBringsNoOldSchemaBack...`.
