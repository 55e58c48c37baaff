# A7 and H7: the trial of code that had already run

Found by the independent test of upgrades.

## How they showed

- **A7.** A job looked up a broadcast table that had every merchant. It never got a new release's rules, so its keyed sink stayed scrambled, and `rollback` to that code was refused.
- **H7.** A job's resource connected to a service that only workers could reach. Its own step to the new rules restarted one coordinator after the other, without end.

## The cause

Both go through `UpgradeTrial`, which runs recent input on the leader, from empty state.

## The fix

`RecentInput.find` gives no input for a jar and options that the job's record lists. The code is still loaded, and checked against the state's shape, the parameters and their files, and the sinks.
That covers a rollback, a job's own upgrade, and `takt upgrade` with the jar that runs. A flag from those callers would have missed the last, and an old client's rollback.

`TrueCallsTest.inAnUpgradeToCodeThatTheJobHasHad` fails without it.

## Open

**T1.** *New* code is still tried on the leader, from empty state and with the newest parameters. So its side effects act on results that the job never has, and code that hangs restarts the leader once.
A job that reads a table could get no new code at all, so its records now stop after the first stage (`newCodeThatReliesOnATableIsNotTriedWithoutIt`). The cost is that its broken later stages fail the job, and no longer the upgrade.

Real state would not end the rest. The old code has run those batches, so whatever new code computes from them is a result that the job never has. Only dropping the trial would, and the manual promises that it refuses code which cannot run.
`TrueCallsTest.inTheTrialOfNewCode` is expected to fail.
