# T1, N203: an upgrade showed code untrue state, and ended skips in silence

## The trial

**How it showed.** `TrueCallsTest` notes all that a job's functions are given for each record. After an upgrade, a keyed step had seen records with a count of 0 that the job never had.

**Cause.** [The trial of new code](R4-A7-trial-of-known-code.md) ran all stages on the leader, from empty state.

**Fix.** It runs only the first stage, as a warm-up does. That alone was not enough: the first stage saw made-up batch numbers, since the samples were cut into steps that grow, and it saw today's parameters and every skip.
Each sample now keeps its batch, and runs with that batch's carry, parameters and skips. A lane runs no batch twice, so the rest of a large batch goes to a new lane, and the steps still start small.
Batches whose values have since been replaced are left out, since new code need not accept those.

| option | why not |
| --- | --- |
| Drop the trial | It would also miss a wrong input type or a missing file in the first stage, which it sees truly. |
| Run whole batches | Slow code could not be stopped near the 3 s. |
| A dry run on true state | It is the way to get the later stages back, but needs an attempt that commits nothing. |

**Cost.** A mistake in a keyed step is no longer refused. It holds a batch, or fails the job by its share of rejects, and a rollback goes on from there. Just after a `set`, the trial has few records or none.

**Tests.** `TrueCallsTest.inTheTrialOfNewCode` and `alsoJustAfterAParameterWasSet`. `UserCodeTest` now has its refused mistake in the first stage, and rolls back one in a keyed step.

## The skip of a joined record

**How it showed.** After an upgrade that added a primitive field, [a skipped record](R4-N203-skip-of-a-kept-record.md) held the job again, or gave rows.

**Cause.** The skip is a hash of the record's JSON without its nulls. A new primitive, a dropped field and another order of fields all change that.

**Fix.** `JoinedNames` compares the types that each join keeps. If a name could change while such a skip is in force, the upgrade is refused until `--drop` names the skip, which then ends with the new code's first batch.
The same check serves `submit --from` and the test kit.

| option | why not |
| --- | --- |
| Store a name with each kept record | Every join would pay for what few need. |
| Hash the record again under the new type | The skip has only the hash, and not the record or its key. |

**Cost.** A skip does not say which join it is of, so a change of any join counts.

**Tests.** In `PoisonedPairsTest`, `anUpgradeThatAddsAPrimitiveIsRefusedUntilItEndsTheSkip` and `soIsOneThatMovesOrDropsAField`. They replace an expected failure, which wanted the skip to last.
