# N113: a job forgot its schemas when its registry moved

**How it showed.** A tester of the connectors found it, with no fault. After `reconnect` from `registry=A` to `registry=B,A`, a record in microseconds gave a time 1,000
times too large, and good records in milliseconds were rejected.

**Cause.** Stored answers are kept under the first server's address, so the job no longer found its own. A job from an export with another address lost them likewise.

**Fix.** A job keeps the address under which its answers are stored (`RegistryMoves`), and an export has it among its facts. The move is noted in the topic of schemas, so
that a new job with the new address follows the same answers. Servers that have another schema under a stored id, or lack the last, are refused. A tester broke the first
fix in three ways: it kept the address among the client settings, which stopped later `reconnect`s from reaching the cuts; it took an empty registry for the same one; and
backfills did not learn of the move.
A second tester deleted the topic of schemas, which erased the move. A moved job now notes it again before it stores an answer.

**Cost.** A submit with a registry reads the topic of schemas, and after a move asks for each stored id. That topic has records of version 2, which ef2796fd refuses. An
earlier release's export has no address, so its job follows the one that it is given.

**Test.** `SchemaLogTest.aJobKeepsItsAnswersAtAnotherAddressOfItsRegistry`.
