# N252: the skip for a bad record that a join had kept rejected its sound partner

**How it showed.** A join kept a payment for which its function throws `IllegalStateException`. A sound refund came and held the batch, and `waiting_for` gave that refund's offset for `takt skip`. The skip rejected it with all its other pairs, and in every other output. In the test all four sound pairs were lost.

**Cause.** [K5](K5-outages-became-rejects.md) names a throw's origin, and a pair's origin is its later record. So [K9](N203-poison-kept-by-a-join.md) came back for exceptions that hold.

| option | why not, or why |
| --- | --- |
| skip the kept record | It is committed, and has no origin in the state. Nothing says that it is the bad one. |
| name a pair by its origin and number | Skipping an earlier partner of the same batch renumbers it, and the skip would hit a sound pair. |
| **name it by its batch, join, origin and content** | It has the form of a timer's name, so no format changes. Only the batch of such a skip pays for the hashes. |

An operator who sees that the later record is the bad one can still give its offset, which the message shows.

## After a further shuffle

A later stage does not know of the pair, and at first still named the later record. Now it names the shuffled record, by its batch, edge, origin, path and value. The stage that sends it checks that name, and rejects the pair or record in hand.
That costs a store and a branch for each shuffled record, which was not timed.

| option | why not |
| --- | --- |
| Send the pair's hash along | Every pair would pay for hashing its JSON, and a word more. |
| Check on arrival | Nine loops take shuffled records, and one class sends them. The pair would also keep its rows in the join's own stage. |
| Put the key in the name | Before a look-up the key is a lane's address, so a replay on other lanes would miss the skip. |

A stage does not know which of its streams have passed a join. So any record with a path gets such a name, in the stages after the first join. Its skip costs no more than its input record's would.

**Tests.** In `PoisonedPairsTest`: `theSkipThatAHeldPairNamesCostsNeitherRecordAnotherPair` and the three after it.
