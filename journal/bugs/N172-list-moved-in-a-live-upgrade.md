# N172: a live upgrade that moved a list to another stage gave wrong rows

**How it showed.** A tester of the engine found it. New code gave a `ListSpec` to the first of two keyed steps instead of the second, and the upgrade went without a pause. The old code's
last batches then saw elements that later batches had added: 144 and 115 wrong rows in two runs. If a worker was lost just afterwards, the replay failed the job as not deterministic.

**Cause.** A batch's first stage can run before the last stage of the batch before, so two revisions can share a store only if the same stage uses it. The check compared the stages' names,
which have the steps' states but not their lists and maps.

**Fix.** A definition notes the stage of every store, whatever its kind, as the store's operator is added. The shape keeps that, and an upgrade is live only if each store stays in its stage.
Otherwise it stops for a checkpoint, as for any other change of state.

The tester of this fix found that an upgrade of this kind which ef2796fd had stored still failed its replay, for good. Its last old batches could also be uncommitted, and then run beside
the new ones. So no worker now begins a revision's first batch until it has computed those of the revision before, live or in a replay, whose stretches end with each revision.

**Cost.** Batches do not overlap across a live upgrade, so its first new batch can wait for the last old one. The shape has version 3, with a number for each store. Code with an earlier shape is never upgraded live; its semantics ruled that out already.

**Tests.** `UpgradeTest.aListThatMovesToAnotherStageIsNotShared` and `LiveUpgradeTest.aWorkerEndsTheOldCodesBatchesBeforeItBeginsTheNewOnes`.
