# B8: a replay printed another reason than the committed one

**Found by** the independent test of a user's tasks. **State:** fixed.

**How it showed.** Java 17 rejected a record with "begin 0, end 6, length 3". `takt replay` on Java 25 printed "Range [0, 6) out of bounds for length 3", and called it committed.

**Cause.** A reject's digest has only its origin, on purpose, and `replay` printed columns that it had not confirmed.

| option | |
| --- | --- |
| Put the reason in the digest | A recovery on a newer JDK would fail the job. |
| Drop the messages of the JDK's exceptions | It does nothing for stored batches, and every user would lose "For input string". |
| **Print the stored rejects of each confirmed batch** | A replay reaches only batches inside the retention, so they are mostly there. If not, its last line says from which batch the reasons are its own. |

Rows that are made again after a loss, or by an heir, are worded by the JDK that makes them.

**Test.** `ReplayTest.aRejectIsPrintedWithItsCommittedReason`.
