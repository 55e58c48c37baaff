# N203: A poison record that a join has kept gets its partners rejected

**How it showed.** A tester of the engine joined 3,000 orders with 3,000 clicks. One order had no price, and no partner when it came, so the join kept it. Each later click of its key was
rejected and lost its pairs with sound orders. After 25 of them the balance failed the job, and a resume failed at the same batch. The order was never rejected.

**Cause.** `Joining` makes all of a record's pairs within that record's call. At a throw, `ProcessLoop` takes the whole call back, and rejects and strikes the record that came.

**The attempt** is e62a9283 and 13f66646. A throw was held back until it was known whether the record made any other pair. If so, only the pair was rejected, the record was kept, and its partner counted once a batch in the balance.

| case | ef2796fd | the attempt |
| --- | --- | --- |
| the tester's | fails | finishes, and lacks 33 of 167,306 pairs, those of a click whose only partner was the poison |
| poison that comes after its partners, and throws with all | one reject | one reject |
| poison that comes after its partners, throws only with some, and is the only partner of later records | one reject | **fails, also at each resume** |

Another tester found the last row. It breaks jobs that run on ef2796fd, so the attempt was taken back.

**Why no rule at the throw is right.** The first row and the last look the same when the pair throws: a record has come, makes one pair, and throws with another. In the first it must be kept, and in the last it must not.
Only later throws show which record is bad. To use them, each kept record needs a count of its throws and its origin, so that it can be rejected then. That changes the join's stored state, and was not built.
Even so the partners that were rejected in the meantime would stay rejected. Never counting a pair would let broken code reject every pair of a running job, as in [W8](W8-faults-as-rejects.md).

**Cost.** None.

**Test.** `OverlapAndJoinTest.aKeptPoisonRecordCostsItsPartnersNoOtherPair` is expected to fail.
