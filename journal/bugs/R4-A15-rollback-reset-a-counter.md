# An upgrade and its rollback reset a counter

**Found by** the independent test of the gateway, at c9991584.

**How it showed.** An upgrade went to code without the counter `declines`, and was rolled back. It then read 1, where the rows said 11.

**Cause.** `Counts.plus` dropped the sums of counters that a batch's code does not declare, so that manifests could not grow without a bound.

**Fix.** Such sums stay, up to 256 of them. An upgrade that would pass that is refused, unless it has `--drop takt.counters`.

Refusing every upgrade that lacks a counter, as for states, would have broken upgrades that the manual allows. It would also not help a counter that a rollback removes and the next upgrade brings back.

**Cost.** Each such sum takes up to 15 bytes of each manifest.

**Tests.** In `CountersTest`, `anUpgradeAndItsRollbackResetNoCounter` and `sumsThatWouldFindNoRoomAreLostOnlyOnRequest`.
