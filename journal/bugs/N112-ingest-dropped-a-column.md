# N112: ingest dropped a column that resembled a field

**How it showed.** A tester of the connectors found it, with no fault. For a job with the optional field `fee`, a body with the columns `Fee` and `Fee %` got 200, and the
topic lacked `Fee %`.

**Cause.** Ingest passed on only the columns that resemble no field. Since [W13's fix](W13-input-changed-in-silence.md), a field is also resembled by names that it does
not take.

**Fix.** Every named column that no field reads is passed on. An empty field that such a column resembles is written as null, or the decoder would reject the other key as
its misspelling.

**Cost.** Such records are a few bytes longer.

**Test.** `BodiesTest.aColumnThatOnlyResemblesAFieldIsKeptToo`.
