# A record full of values left a held job no remedy (T55)

**Found by** the independent test of the core, at 90a5ac5d.

**How it showed.** After 590 `set`s of 1 KB, the next was refused. When a bug then held a batch, `upgrade` was refused too, and soon `skip`. A held job's history does not expire.

**Cause.** Values, upgrades and skips shared one limit of the job's record.

**Fix.** If values have filled the record, upgrades and skips get 50 KB more. To lower the limit for values would have left today's full records stuck, and refused values that c9991584 took.
An heir's record already had 150 KB to spare.

**Left.** The limit on values stays, and the manual now names it. To lift it, old values would have to move to blocks, as old code does.

**Test.** `FullHistoryTest`.

**The independent test of the fix** found that a sink's new limits were still refused, so a row that fitted a raised `max.message.bytes` was rejected. They get the same room now. Only that tester's script shows it.
