# N820: a submit from a stale replica ended the running job

**How it showed.** It was left over from [N737](N737-heir-of-a-moved-archive.md). A replica of the bucket that lacks a change gave an heir, which claimed the sink and then failed at a digest.

**Cause.** The takeover is a conditional write of the description, and a replica takes that write as the original would. Nothing outside the bucket said what the archive should have.

| check | why, or why not |
| --- | --- |
| The description names its own address | A replica behind another endpoint has the same one, and so has an old version that was put back. |
| Refuse while the job still runs | A forebear that runs on without its store must get an heir. |
| Claim the sink only after all digests agree | The heir would answer callers meanwhile, and a change that no listed batch shows would pass. |
| **The job files a [deed](N723-fence-in-the-cuts.md) after each change** | Chosen. A description is stale if a deed has a later serial with other terms, or names its owner as a forebear. |

The submit reads the last five minutes of log 0, and the takeover all since the checkpoint, since an import can take minutes.

A change does not wait for its deed, or it would pause the job for a new connection. The first test submitted in the millisecond after its `set`, and was not refused at the submit.
So the test of the submit now lets 30 batches pass, and another has a change that only the takeover can see. A leader that cannot reach the brokers files nothing, and the digests are then the only check.

If the true archive is lost and the replica is stale, the job goes on only in another sink.

**Tests.** `StaleReplicaTest`, and `HeirsOnKafkaTest` on real processes.
