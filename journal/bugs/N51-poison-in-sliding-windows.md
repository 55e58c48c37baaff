# N51: one poison record in many sliding windows stopped a quiet job

**How it showed.** One record made each of its 30 windows throw. With 160 records a batch the job went on. With 5 it failed at the twelfth window, for "more than 1 record in 100".

**Cause.** Only the step's own balance allowed for the overlap. The job's balance took each window as a record, and few records paid that off.

**Fix.** In the job's balance, a strike of a record that a firing made weighs one over the job's greatest overlap.

**Cost.** Broken code in a job with sliding windows may reject as many more windows as the overlap, before the step's balance stops it.

**Test.** `PoisonTest.norWhenTheJobHasFewOtherRecords`.
