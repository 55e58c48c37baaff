# N195: Times in a recursive Avro schema were rejected

**How it showed.** A tester of the connectors read a `timestamp-micros` of a record within itself as a `long`. Each such record was rejected for a change of unit that
never happened.

**Cause.** `TimeUnits` did not follow a record into itself, so the field had no unit and counted as milliseconds.

**Fix.** It follows it as far as the job's own type reads.

**Cost.** None.

**Test.** `MisfitsTest.aRecordWithinItselfHasItsOwnUnits`.
