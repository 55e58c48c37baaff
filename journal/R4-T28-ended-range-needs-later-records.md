# T28: a range that has ended needs the records after its end

Found by the independent test of this round's fixes. c9991584 has it too. It is open, and has a marked test in `SealedRangeTest`.

**How it showed.** A job reads history with `end=TIME` beside a live topic. Once the history's topic has expired, its next `resume` fails with "were trimmed while the job still needed them", for offsets after `end`. Its export is refused for the same ones.

**The cause,** from reading. A position does not say that its partition has ended by time, so each new reader looks for the closing record again. The submit could pin that record's offset as the range's end.
