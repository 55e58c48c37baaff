# A sink's settings were checked only at the submit

**Found by** reading; it is what [D8](R4-D8-settings-become-unsafe.md) left. **State:** open; fixed in part.

**How it showed.** A sink's topic got unclean elections after the submit, and the job went on and said nothing. Rows that are lost so cannot come again once they are past the retention.

**Fix.** The pinned sink has the accepted risks. The publisher of the list of batches repeats the check every 2 s (`SinkRisks`), and writes nothing while it fails. The other publishers stop within 512 batches. What they write meanwhile is not counted as published, so the store keeps it.
A check in each publisher would stop them sooner, for a client and a description of every topic on each worker.

A sink of c9991584 has no such list. The leader stores the risks that it first finds, once all nodes are upgraded. Compaction is left to the reading for gaps, since the manual lets `accept_gaps` cover it.

**Cost.** A new job's pinned sink has version 5. One more client for each sink. A topic that is made anew with unsafe defaults now holds the sink up until that is mended or accepted.

**Tests.** `SinkReviewTest.aSinkWaitsWhileATopicIsUnsafeUnlessThatIsAccepted` and `anEarlierReleasesSinkKeepsTheRisksThatItHas`.

## A restarted worker listed batches in an unsafe sink

**Found by** the independent test of that fix. **State:** fixed, if Kafka answers the check.

**How it showed.** A sink that waited for an unsafe topic listed its backlog after a worker's restart, and a stop ended.

**Cause.** A new publisher began with no refusal, and first checked 2 s after its first marker.

**Fix.** The look at the end of the list, which comes before any marker, starts the checks and waits for the first.

**Cost,** not timed. The first marker of a publisher waits for one check, and an idle sink is checked too.

**Left.** If that check fails or takes over 5 s, the publisher lists until a later one finds the risk. The check asks the leaders of all partitions, so waiting without a limit would let a broker stop a sink that has no row for it.

**Test.** `SinkReviewTest.aSinkWaitsWhileATopicIsUnsafeUnlessThatIsAccepted`.

## An older sink dropped an accepted risk

**Found by** the same test. **State:** fixed once all nodes are upgraded; before that, the list cannot be stored.

**How it showed.** A `reconnect` with `accept=` of a sink of c9991584 succeeded, and the sink later waited for that very risk.

**Cause.** `Acceptance` ignored the option until the first review had stored a list.

**Fix.** It now makes that list itself, and adds to it.

**Test.** `SinkReviewTest.anEarlierReleasesSinkKeepsARiskThatIsAcceptedBeforeItsFirstReview`.
