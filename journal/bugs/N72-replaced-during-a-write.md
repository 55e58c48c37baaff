# A supervisor was replaced while its write was under way

**How it showed.** In the simulator, a job's supervisor met an exception during a `delete`, which then got no answer. When it met one during a `retain` whose first try was lost, the
value was stored, but the leader went on with the record from before. Its next write of that record would have been refused, and ended its term.

**Cause.** The replacement read the record at once, though a write is retried until it lands. A deletion's reads were in the scope that the exception closed.

**Fix.** The replacement begins once the write has landed. A supervisor that is deleting its job is not replaced, since it needs only the record and writes nothing afterwards.

**Cost.** None.

**Tests.** `ContainmentTest.aDeleteThatADefectMeetsIsAnswered` and `aWriteThatLandsAfterADefectIsKnownToTheNextSupervisor`.
