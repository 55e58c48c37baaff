# N252: the skip for a bad record that a join had kept rejected its sound partner

**How it showed.** A join kept a payment for which its function throws `IllegalStateException`. A sound refund came and held the batch, and `waiting_for` gave that refund's offset for `takt skip`. The skip rejected it with all its other pairs, and in every other output. In the test all four sound pairs were lost.

**Cause.** [K5](K5-outages-became-rejects.md) names a throw's origin, and a pair's origin is its later record. So [K9](N203-poison-kept-by-a-join.md) came back for exceptions that hold.

| option | why not, or why |
| --- | --- |
| skip the kept record | It is committed, and has no origin in the state. Nothing says that it is the bad one. |
| name a pair by its origin and number | Skipping an earlier partner of the same batch renumbers it, and the skip would hit a sound pair. |
| **name it by its batch, join, origin and content** | It has the form of a timer's name, so no format changes. Only the batch of such a skip pays for the hashes. |

An operator who sees that the later record is the bad one can still give its offset, which the message shows.

**What stays.** A throw after a further shuffle names the later record, since that stage does not know of the pair. The manual says so.

**Test.** `PoisonedPairsTest.theSkipThatAHeldPairNamesCostsNeitherRecordAnotherPair`.
