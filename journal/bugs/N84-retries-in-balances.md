# N84: a fault that passed changed a step's balance

**How it showed.** The same batches gave other tallies with a passing fault than without. So a fault could decide whether a job failed, and at which batch.

**Cause.** The gates kept the passes of a record's first try that threw. A retry that succeeded added its own. Poison whose first try met a fault before its step was struck there without having passed.

**Fix.** A gate takes back a try that is repeated, as a tape does. Only the last try counts.

**Cost.** A comparison and two more stores for each record at a gate. That was not timed.

**Tests.** `PassingFaultsTest.norDoesItChangeAnyStepsBalance` and `norIfItKeepsTheFirstTryOfPoisonFromItsStep`.
