# T51: a job with regular `set`s never upgraded itself

**Found by** the independent test of the operator's tools. **State:** fixed.

**How it showed.** One try took 51 to 160 s and read up to 7.4 GB on the leader, and each `set` meanwhile voided it.

**Cause.** The first fix of T40 read 4,096 batches, newest first.

**Fix and tests.** [That guard is gone](R4-T40-own-upgrade-rejects-sound-input.md), and a job's own upgrade reads no input.
