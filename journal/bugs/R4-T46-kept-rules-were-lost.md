# T46: a job lost the rules that it had kept

**Found by** the independent test of the operator's tools. **State:** fixed.

**How it showed.** A job of c9991584 stayed on V4, since V5 rejected its rows. After a rollback, an export or a restore it rejected 100 of 100 records.

**Cause.** The first fix of T40 guarded only an upgrade that nobody had asked for, and by the job's own recent input.

**Fix and tests.** [The rules now follow the jar](R4-T40-own-upgrade-rejects-sound-input.md).
