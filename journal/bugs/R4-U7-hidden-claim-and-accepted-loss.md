# A deposed broker hid an heir's claim, and an archive lacked an accepted loss

**Found by** reading the design of archives. **State:** fixed. Neither was shown on real brokers.

## The claim

**Cause.** `HeirWatch` asked one broker where `TOPIC._claims` ends, and a deposed leader still answers.

| option | why not, or why |
| --- | --- |
| Confirm the leader by a write | That topic keeps its records for ten years, and is read whole when it grows. |
| Put the claim in `TOPIC._batches` | Consumers follow that topic. |
| Ask the other copies where their logs end | A claim that only the deposed leader took would hold up the heir itself. |
| Ask the other copies who leads (`WitnessedEnd`) | Chosen. Most copies have an acknowledged claim, so most know the leader that took it. |

That needs `min.insync.replicas` to be most of the copies, as 2 of 3 is.

**Cost.** A job with an archive takes one more round trip, and two requests, to list a batch. It lists none unless it reaches one more of that topic's three brokers, without a detour.

**Tests.** `WitnessedEndTest`. It replaces a marked test whose simulated sink hid the claim by decree.

## The accepted loss

**Cause.** A refill went on under a new producer id at once. An heir that lacked the id would not know those rows, and could write them again.

**Fix.** The progress of an archive notes which pinned connectors it describes, and `Refill` skips nothing until those are the job's. Making it a decision would also have stopped the job's batches while the store is away.

**Test.** `SinkRulesTest.anAcceptedLossTakesEffectOnlyOnceTheArchiveHasIt`.
