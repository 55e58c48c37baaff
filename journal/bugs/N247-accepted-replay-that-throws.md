# N247: an accepted replay by code that throws lost the state in silence

**How it showed.** A tester of [N217](N217-iterations-replayed-with-other-stages.md)'s fix mended an iterative job with code of one more stage, so the old code took the
accepted replay. It threw on every record, nothing failed, and 371 of 400 models were wrong.

**Cause.** The balances of exceptions were kept only for new batches. A usual replay needs none, since its digests must agree, but an accepted one compares nothing.

**Fix.** Workers report an accepted replay's records and exceptions with its digests, and the committer holds them against fresh balances. The job fails before it takes a
checkpoint, and says how to go on. The tester's job now fails so, with no wrong model.

**Cost.** A message of the unreleased protocol has one more list, which is empty in other replays. If a worker fails during such a replay, the next may count only a part
of the records and fail too soon; resume again.

**Test.** `IterationReplayTest.codeThatThrowsInTheReplayFailsTheJobUntilMendedCodeCanTakeIt`.
