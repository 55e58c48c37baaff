# A request on a dead link was not repeated while others were answered

**Found by** `PublishingTest.aDeadLinkBetweenTheOnlyTwoPublishersIsRoutedAround`, once [checkpoints' timing](R4-D2-checkpoints-starved.md) had changed.

**How it showed.** The sink stood still for 450 ms, against a limit of 400, while every commit was on time. The code before that change does the same if it is watched for 20 s and not 4.

**Cause.** A publisher first asks a gatherer directly, and after 100 ms also through a third worker. But it does not repeat a request to a gatherer that answers other requests, since that
one is only busy. Answers that came by a detour counted too, though they say nothing of the direct link.

**Fix.** Only direct answers count. No stall in 20 s then reaches 300 ms.

Keeping the detour for 5 s, as frames do, made most batches quicker. But the one request that was lost whenever it expired then waited 750 ms.

**Cost.** A gatherer that is both busy and behind a dead link is passed over sooner.

**Test.** `PublishingTest.aRequestOnADeadLinkIsRepeatedThoughOthersAreAnswered`.
