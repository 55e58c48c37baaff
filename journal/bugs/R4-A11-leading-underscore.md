# A11: a component `_id` read the key `id`

**Found by** the independent test of decoders. **State:** fixed for input.

**How it showed.** On a MongoDB export, `_id` had the value of `id`, and `__deleted` was null.

**Cause.** Jackson's snake case drops one leading underscore, while `FieldNames.fold` keeps it.

**Fix.** From `Semantics.V5` on, `RecordShape` keeps it. A job may have written `_default` to read `default`. To fall back on that key would be a guess,
so such a record is a reject, also for an optional component, and `@Named` is the remedy.

Outputs and state still call the component `id` (`Codecs.ofRecord`). To rename it would drop a field of the state at a job's own upgrade.

**Tests.** `FormatTest`, with `batchesOfV4AreDecodedAsTheyWere`.

On a CSV topic the new name at first counted as a renamed cell, so such a job could not be upgraded. The independent test of this fix found that (`InputFieldsTest`).
