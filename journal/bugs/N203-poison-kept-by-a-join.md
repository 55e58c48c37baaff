# N203 (K9): A poison record that a join has kept got its partners rejected

**How it showed.** A tester of the engine joined 3,000 orders with 3,000 clicks. One order had no price, and no partner when it came, so the join kept it. Each later click of its key was
rejected and lost its pairs with sound orders. After 25 of them the balance failed the job, and a resume failed at the same batch. The order was never rejected.

**Cause.** `Joining` made all of a record's pairs within that record's call. At a throw, `ProcessLoop` took the whole call back, and rejected and struck the record that came.

## The first attempt

It is e62a9283 and 13f66646. A throw was held back until it was known whether the record made any other pair. If so, only the pair was rejected, the record was kept, and its partner counted once a batch in the balance.

| case | ef2796fd | the attempt |
| --- | --- | --- |
| the tester's | fails | finishes, and lacks 33 of 167,306 pairs, those of a click whose only partner was the poison |
| poison that comes after its partners, and throws with all | one reject | one reject |
| poison that comes after its partners, throws only with some, and is the only partner of later records | one reject | **fails, also at each resume** |

The last row broke jobs that ran on ef2796fd, so the attempt was taken back. No rule at the throw can say which record is bad: the first row and the last look the same then.

## The fix

Under semantics V4 nothing is guessed. Both records are always kept, and the pair alone is rejected. A join's rows are then the pairs that do not throw, in whatever order the records came.

`Pairs` gives each pair its own turn of the stage's frame, so the tapes take back one pair, also when a later step throws. The attempt ran the whole record again for each bad pair,
which is quadratic and needed a cap of 16. Since a pair that has passed cannot be taken back, all that can reject the record itself comes first. A pair that holds its batch must not
be tried again as part of its record, which would repeat the earlier pairs, so that verdict passes the record's loop as it is.

That leaves the balances.

| a pair that throws | why not, or why |
| --- | --- |
| always counts | One bad record with a dozen partners fails the job. |
| never counts | Broken code rejects every pair of a running job, as in [W8](W8-faults-as-rejects.md). |
| counts once a batch for its kept record | The attempt's last row. |
| **counts unless one of its records has been in a pair that counted** | One bad record counts once: 1 of 300 rejects in the test. Broken code meets new records, and fails the job within twelve pairs of them. |

The key's state has the hashes of its last 64 such records. A mark on each kept record would have changed the pages of every join. With more bad records than fit, an arriving record still counts once at most, as before.

**Cost.** Poison that comes after its partners gives a reject for each pair, where it gave one. A key without suspects stores the same words as before.

**What stays.** A kept record whose exception holds the batch does so with each partner, until an upgrade mends the function or declares the exception. Each [skip](N252-skip-of-a-sound-partner.md) costs one pair.

**Tests.** `PoisonedPairsTest`. Its first test was expected to fail until now. `poisonThatComesAfterItsPartnersCostsTheSamePairs` replaces one that demanded a single reject, with the same rows.
