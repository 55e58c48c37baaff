# T28: a range that has ended needed the records after its end

**Found by** the independent test of the fixes after c9991584. That release has it too.

**How it showed.** A job reads history with `end=TIME` beside a live topic. Once the history's topic had expired, its next `resume` failed with "were trimmed while the job still needed them", for offsets after `end`. Its export was refused for the same ones.

**Cause.** A position does not say that its partition has ended, so each new reader looked for the closing record again. With `end=latest`, a transaction's marker after the last record did the same.

**Fix.** The submit stores each partition's closing record, with its offset and time. A partition's last cut ends there, beyond any markers. A reader that starts there fetches nothing.

| instead | why not |
| --- | --- |
| A bit in the position | A job from an export may have another `end`, and the bit does not say which it meant. |
| Move the position to the topic's end | Such a job would skip records. |
| Replace the range's end offsets | A job from an export can stand beyond a stray record with a late timestamp, and would end at once. So the closing record counts only for a reader that is not past it. |

**Cost.** One fetch for each partition at the submit, for at most 3 s in all. Two more lists in version 5 of the source, and an export of a range has version 3 of its facts.

**Left.** A range that an earlier release has submitted has no such list, and once its records are gone nothing shows where it ended. So has a partition whose closing record the submit did not find in time.

**Tests.** `SealedRangeTest.aRangeThatHasEndedNeedsNoLaterRecord` and `norAMarkerAfterItsLastOneAndNeitherDoesItsExport`.
