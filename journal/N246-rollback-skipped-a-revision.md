# N246: `rollback` skipped a revision that had not run

**How it showed.** A tester of the operator's tools upgraded a cancelled job twice, and rolled it back. It went on with the code from before both upgrades, which for a
failed job is the code that failed.

**Cause.** An upgrade of a job that has yet to take its checkpoint replaces the waiting revision, and that is not kept. `rollback` took the latest one that is.

**Fix.** `rollback` goes back by exactly one revision, or is refused and names those that it can reach. Keeping the replaced one would put the list of revisions and their
archive out of order, on which replays rest.

**Cost.** After two upgrades of a cancelled or failed job, a rollback needs `--to`, or an upgrade with the jar.

**Test.** `RollbackChoiceTest.itDoesNotPassOverARevisionThatWasReplacedBeforeItRan`.
