# N821, U7 and U9: what an heir cannot know of its forebear

N821 and U9 are **open**, and U7 is fixed. All three were found while [the fence](N723-fence-in-the-cuts.md) and [the archive](../decisions/archive.md) were built. The remedies below were weighed, and none was built.

## N821: without stored cuts, an old cluster commits other rows than its heir

Such a job shares only the store and the sink with its heir. Cut off from both, it cannot tell an outage from a takeover.
It must commit through an outage of the store, and its sink may be its own store. So it also commits through a takeover, for any length of time.

| remedy | what it gives up |
| --- | --- |
| A lease from the store, which the heir waits out | Commits while the store is away. |
| The heir never takes a change | `set`, `skip` and `upgrade` after any restore. |

No fix keeps all three promises. The marked test is `AnsweredBatchesTest.norDoesOneWhoseInputStoresNoCuts`.

## U7: a deposed broker hides the heir's claim

`HeirWatch` reads the end of `TOPIC._claims`, and Kafka confirms a leader only on a write. With stored cuts the old job publishes only rows that its heir has too, so this needs N821's sources.
A write for each look would confirm it, but that topic keeps its records for ten years, and is scanned whole when it grows. The claim would have to move into `TOPIC._batches`, which the old job does write.
It was [fixed in another way](R4-U7-hidden-claim-and-accepted-loss.md).
The marked test, `AnsweredBatchesTest.norDoesThatOnePublishSuchABatchIfABrokerHidesTheHeirsClaim`, has a simulated broker.

A sink's `accept_loss` also takes effect before the archive has it. Publishers would have to wait for the archive after such a `reconnect`, and not after one that only changes a login. That has no test.

## U9: an heir refuses a skip where its forebear was held too

The archive could note that the job was held. But a held job goes on by itself once the cause is gone, also while the store is away, so the note could be stale. It would count only if leaving a hold waited for the archive, as a change does.
The refusal is safe, and `accept=other_answers` is the way on. The marked test is `HeirTest.anHeirTakesAChangeWhereItsForebearWasStuckToo`.
