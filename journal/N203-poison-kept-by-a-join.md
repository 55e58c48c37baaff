# N203: A poison record that a join has kept gets its partners rejected

**How it showed.** A tester of the engine joined 3,000 orders with 3,000 clicks. One order had no price, and no partner when it came, so the join kept it. Each later click of its key was
rejected and lost its pairs with sound orders. After 25 of them the balance failed the job, and a resume failed at the same batch. The order was never rejected.

**Cause.** `Joining` makes all of a record's pairs within that record's call. At a throw, `ProcessLoop` takes the whole call back, and rejects and strikes the record that came.

**State.** Open. No fix has been built, and none has been shown to be impossible.

**Design of a fix.** It changes results, so it needs a new `Semantics`.

1. A throw takes back and rejects one pair, and both records stay kept. For the steps after the join, tapes and gates need a mark for each pair, and `Retries` must count pairs.
2. A kept record has a mark once it has been struck, and its later throws leave the balance alone. That changes the join's state. Without the mark, a poison record with a dozen partners still fails the job.
3. A kept record has its origin, so that the reject can name both records.

Dropping the kept record instead is not enough, since a throw with a single partner does not say which of the two is bad. Never striking for a pair would let broken code reject every pair of a running job, as in [W8](W8-faults-as-rejects.md).

**Test.** `OverlapAndJoinTest.aKeptPoisonRecordCostsItsPartnersNoOtherPair` is expected to fail.
