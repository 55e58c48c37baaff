# N246: `rollback` skipped a revision that had not run

**How it showed.** A tester of the operator's tools upgraded a cancelled job twice, and rolled it back. It went on with the code from before both upgrades, which for a
failed job is the code that failed.

**Cause.** An upgrade of a job that has yet to take its checkpoint replaces the waiting revision, and that is not kept. `rollback` took the latest one that is.

**Fix.** While an upgrade waits that has replaced another, a plain `rollback` is refused, and names the revisions that it can reach. Once the job has gone on, it takes the last code that ran.
Keeping the replaced one would put the list of revisions and their archive out of order, on which replays rest.

The first fix refused at every gap in the revisions. A tester showed that an accepted replay leaves gaps too.

**Cost.** After two upgrades of a cancelled or failed job, a rollback needs `--to`, or an upgrade with the jar.

**Tests.** In `RollbackChoiceTest`, `itDoesNotPassOverARevisionThatWasReplacedBeforeItRan` and `anAcceptedReplayThatHasReplacedItsOwnUpgradeLeavesTheWayBack`.
