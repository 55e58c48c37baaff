# N81: one poison record in the windows of several steps or keys stops a job

**How it showed.** One record lay in 30 sliding windows of each of two steps, and made them all throw. A job with little input failed after 11 batches.

**Cause.** The job's balance [allowed for the overlap](N51-poison-in-sliding-windows.md) at one gate only, the one with the most strikes.

**Fix.** It allows for it at all gates.

**Cost.** A strike behind a filter of a window's results counts at two gates. It may so lighten one other strike of its batch. The steps' own balances are as strict as before.

**Several keys.** One record that fanned out to several keys still made more windows throw than a step had to spare. A window's value does not say which record made it bad, so broken code gives the very same strikes.

| option | result |
| --- | --- |
| count all windows of one time as one | Built first. Broken code then rejected 11 times' results for every key: 33 windows in `manyRecordsDoNotPayForWindowsThatThrow`, which allows 10, and 11 million with a million keys. It also failed with 2 steps of 40 keys. |
| hold the batch in place of failing | One bad value would still stop the job. |
| allow for as many keys as any record has reached | It won. Each stage reports the most records and timers that one record made, and the log's head keeps that. A job without a one-to-many step is as strict as before. |

The price: where one record has ever become 1,000, broken window code rejects about 1,000 results for each overlapping window before the job fails. A job from an export, or of an earlier release, knows only the fan-outs since then.
A record that does not fan out pays nothing, and a call that emits pays three stores.

**Tests.** `PoisonTest.norWhenItLiesInTheWindowsOfSeveralSteps`, `norWhenItLiesInTheWindowsOfSeveralKeys` and `norWhenItSetsManyTimers`.
