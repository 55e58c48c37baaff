# A deleted topic ended a sink's checks of its settings (T67)

**Found by** the independent test of clients and connectors, at 302f286a.

**How it showed.** A sink's empty topic of rejects was deleted, and the job published on. Its main topic then got unclean elections, and 20 s later batches were still listed.

**Cause.** [The check](R4-U3-sink-settings-become-unsafe.md) threw at the missing topic, and a failed check keeps the last verdict.

**Fix.** It checks the topics that exist. A row for the missing one waits, as before.

**Test.** `SinkReviewTest.norIfAnotherOfItsTopicsHasBeenDeleted`.
