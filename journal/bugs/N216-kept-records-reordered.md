# N216: an upgrade that removed a `flatMap` before `iterate` reordered the kept records

**How it showed.** A tester of the core upgraded an iterative job to code whose load had no `flatMap`. From then on 361 of 400 models differed from those of a job that was never upgraded, and nothing failed.

**Cause.** The cache keeps each record's number among those of one input record. An iteration put it into the record's origin only if the present code could make several of one. So those had equal origins, and their order after a second shuffle depended on the placement.

**Fix.** From semantics V3, a kept record is also numbered if the cache has another of the same input record. Other jobs keep their origins and digests.

**Cost.** An iteration reads one more word for each kept record. That was not timed. A job that an earlier release upgraded so is put right by its next upgrade.

**Test.** `UpgradeTest.keptRecordsStayInOrderWithoutTheStepThatMadeSeveralOfOne` in the runtime.
