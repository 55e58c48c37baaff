# N133: `set --from-job` dropped a model's field named `batch`

**How it showed.** A tester of the core found it by reading. The command was refused since the field was missing. With `--as-file` the job got its JSON
without the field.

**Cause.** The client removed a column of that name, though it adds none.

**Fix.** It passes on all columns.

**Cost.** A row that was written with `outputWithOrigin` now has `batch` beside `partition` and `offset`.

**Test.** `ModelTest.aModelMayHoldNumbersThatAreNotFiniteAndAFieldNamedBatch`.
