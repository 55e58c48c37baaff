# N203: A poison record that a join has kept gets its partners rejected

**How it showed.** A tester of the engine joined 3,000 orders with 3,000 clicks. One order had no price, and no partner when it came, so the join kept it. Each later click of its key was
rejected and lost its pairs with sound orders. After 25 of them the balance failed the job, and a resume failed at the same batch. The order was never rejected.

**Cause.** `Joining` makes all of a record's pairs within that record's call. At a throw, `ProcessLoop` takes the whole call back, and rejects and strikes the record that came.

**Fix.** Under `Semantics.V3`, a throw of the function is held back until it is known whether the record makes any other pair (`Pairs`). If so, the pair gets the tries and the reject, and the record runs again without it.
If not, the record is rejected as before, so poison that comes after its partners still has one reject and is not kept. In the job's balance a kept record counts once a batch, and a record that comes counts once at most. No state changes its form.

**What is left.** The tester's job now finishes, and lacks the 33 later pairs of its first click, of 167,306.

- A sound record whose only partners are poison is rejected, and so makes no pair with later ones. At that moment nothing tells it from poison that meets one sound partner. Keeping it would also keep such poison, whose later partners would then fail the job.
- A kept record that throws counts once in each batch. So it can still fail a job that has a partner for it in most batches, and under 100 records a batch; or sooner if it is their only partner. A `RejectedException` does not count.
  Not counting pairs would let broken code reject half of all pairs, as in [W8](W8-faults-as-rejects.md). A mark on a kept record that has been struck changes the join's stored state, and was not built.
- A throw from a later step of the stage still takes back all the record's pairs.

**Cost.** A record with a pair that throws runs up to 16 more times. Poison that comes is tried against all its partners, and not only the first. A join that throws nothing has one more test of a bit for each pair. That was not timed.

**Tests.** In `OverlapAndJoinTest`: `aKeptPoisonRecordCostsItsPartnersNoOtherPair`, `eachOfSeveralCostsOnlyItsOwnPair`, `itsManyPartnersInABatchDoNotFailTheJob`, `norDoesOneRecordThatThrowsWithManyOfItsPartners` and `poisonThatComesAfterItsPartnersIsRejectedOnceAndNotKept`. `norDoesOneThatIsTheirOnlyPartnerSoFar` is expected to fail.
