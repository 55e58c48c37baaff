# A18: records were decoded with another schema

**Found by** the independent test of logins and registries, on a stand-in. **State:** partly fixed.

**How it showed.** Card 4 with 900 cents was committed as card 900 with 4 cents: when the subject lay in a context, and after a registry had given an
id out again. Protobuf's field `010` read field ten, and an extension read null.

**Causes.** `Registry.byId` named no subject. Stored answers were compared with the registry only after a move, and outlived their topic in memory.
Wire's parser takes octal numbers for decimal ones. Extensions were not among a message's fields.

**The stand-in is right.** In Confluent's source, `getSchemaKeyUsingContexts` looks for the id under the subject, then under that subject in each
context, and last under any subject of the default context. Without a subject it does only the last. The source showed a second case that the stand-in
lacks: `qualifySubjectWithParent` resolves a reference in its parent's context. No real registry was run.

**Fix.** Ids are asked for with the subject, and references in the parent's context. A submit compares stored answers with the registry. Workers drop
their answers when the topic of schemas is deleted (`DeletionWatch`). Octal numbers and extensions are read from `Semantics.V5` on.

| For a reused id | |
| --- | --- |
| Replace the stored answer | Replays of older jobs would swap values. |
| Store a second answer from an offset on | Nobody knows the offset, and the format would change. |
| **A new series of answers for `start=latest`, and else a refusal** | Needs no new format: the series is an address with a number. |
| For running jobs, ask the registry in each batch | Not built. Each batch would wait for the registry, and records of both schemas can lie in one batch. |

**Open.** A job that runs while an id is reused keeps the old schema until the topic of schemas is deleted. So does one for which c9991584 stored another
context's schema. A record holds only the id, so no reader can tell which schema wrote it; a periodic check could still stop the job sooner.

**Cost.** A submit asks for each stored id. A worker keeps one more connection for each such job, and describes a topic every 3 s.

**Tests.** `SchemaLogTest`, where `aRunningJobNoticesThatAnIdWasGivenOutAgain` is expected to fail, and `MisfitsTest`.

The independent test of this fix found two more cases. An extension inside a message read as null, since Wire's encoder writes only those at a file's top. Each message's are now encoded as a file's, and put back in their message, where equal names do not clash (`MisfitsTest`). A job that is submitted between a registry's wipe and the id's reuse kept the old schema too. With `start=latest`, a lost id now begins a new series.

A periodic check was weighed again, and not built. Producers cache their ids, so after a wipe they go on writing the old schema under an id that the registry has given to another. The job is then right, and the check would stop it. Its records and the registry's answers are the same in both cases.

That new series began empty, as the independent test of these fixes showed. After an old version was deleted for good, a job with `start=latest` rejected 100 of 100 records of a producer that still used it, while older jobs read them.
An id that the registry lacks when its first record comes now gets the schema that any series of that registry stored last (`SchemaLogTest.newJobsReadAStoredSchemaThatTheRegistryHasDeleted`).
To copy the schemas at submit would bring back the case of the wipe.
