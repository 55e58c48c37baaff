# A5: a confirmed change was not in the archive

**Found by** the independent check of records. A cancelled job got an upgrade and new weights, both with exit 0, and its heir scored with the old weights.
In another run, `takt upgrade` reported success against a cluster that had come back empty.

**Causes.** Each took something else for "the archive has it".

| place | took for archived |
| --- | --- |
| `Archiver` | Any change while an upgrade was pending, which in a job at rest has no end. |
| The repeat of a request | Any change of a job that was stopping, or had lost its archive. |
| `TaktClient.upgrade` | Any upgrade of a job at rest, and a missing entry in the metastore. |
| HTTP | A `revision` that had risen in the job's record. |

## How an upgrade gets into an archive

| option | why, or why not |
| --- | --- |
| A description lists dated revisions, and an heir replays across them | It needs each revision's options, whose values an archive may not hold. An operator would have to give those of code that was replaced, and know whether it matters. Not built. |
| The archive holds output that is not published | It would let an upgrade pass a sink that is behind, at the price of copying any backlog. Not built. |
| Refuse the upgrade of a failed or cancelled job | It is the runbook's cure for a failed job. |
| **One revision a description, and a job at rest takes its upgrade at once** | Chosen. An heir needs the code and options that were last confirmed, and no others. |

**Fix.**

- A failed or cancelled job with an archive replays with the old code, takes its checkpoint, changes over, publishes and stops (`JobRecord.stopsAfterUpgrade`). It runs no new batch.
  If the old code cannot replay, the job fails again and the upgrade waits for `resume --accept-replay`. It is then not confirmed.
- Until the archive has the new code, the description stays the old code's, and `set` and `skip` wait or are refused.
- A value is confirmed in one place, for a request and its repeats. An upgrade is done by one test, `Archived.hasCode`, for the client, the status's `revision` and HTTP, which answers 202 until then.

**Cost.** Job record 5 and progress of an archive 2. Such an upgrade takes a replay, needs the workers and the sinks, and leaves the job `stopped`.
While a cluster still has nodes of the release before, it is stored as it was, and not confirmed.

**Test.** `ArchivedChangesTest`, `UpgradeStatusTest`.
