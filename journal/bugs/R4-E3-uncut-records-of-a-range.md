# E3: a range and a live job cut the last records differently

**Found by** reading [the first fix](E3-range-ignores-cuts.md). **State:** fixed where there is no fault or wrong clock.

**How it showed.** A record was stamped 20 s ahead, and no job had cut it. A range ignored the stamp, and a live job waited for it. A late record that came just as a live job closed its batch could differ too.

**Cause.** The range took the cuts as they stood at its submit, and went by timestamps beyond them.

**Fix.** `UncutRecords` makes the submit wait, for up to 4 s, until a running job has sealed the range's end and no uncut record is up to 30 s ahead. If one still is, the submit is refused, and names the time from which it will pass.  Where brokers stamp, [the stamps decide](R4-T52-range-reads-past-its-end.md), and nothing is awaited.

| instead | why not |
| --- | --- |
| Refuse every range beyond the stored cuts | No range could read a topic that has no live job. |
| Refuse any future timestamp | Tried. One record that is 11 days ahead then bars ranges for 11 days, though the manual says that it is ignored. `BeginningTest` has that case. |
| Store one seal at the range's end, with the time of its last record | It would close every case, and make no record late. But the manual says that a range stores nothing and needs only Read, and the first seal fixes the topic's batch numbers for good. |

**Cost.** A submit reads up to two minutes of cuts, and beside a live job with producers' timestamps waits about a batch.

**Left.** A worker that is frozen for over 4 s can still send a seal that it had decided before. That has a marked test. A stamp that is further ahead is believed by a job that first reads it after that time, as in [N242](N242-future-time-while-down.md).

**Tests.** In `SealedRangeTest`: `aRangeWaitsForATimestampThatIsALittleAhead` and `aRangeIsRefusedUntilItAgreesWithAJobThatCutsItsRecordsLater`.

## A gap in this fix: a range from an export

**Found by** the independent test of the source's fixes. With an uncut record 28 s ahead, 40 of 42 decisions differed from the live job's.

**Cause.** `UncutRecords` ran only without an export.

**Fix.** It runs for every range whose end is chosen at this submit. The heir of a range with the same end keeps that range, and is not checked again.

**Test.** `SealedRangeTest.aRangeFromAnExportIsRefusedLikewiseUnlessItKeepsItsEnd`.

**Not looked into.** By reading, the check is also skipped just after a topic has changed to `LogAppendTime`, and `RecordSearch` gives up in silence after 3 s.
