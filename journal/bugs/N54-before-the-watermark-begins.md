# N54: two faults before the watermark begins

| how it showed | cause | fix, under semantics V3 |
| --- | --- | --- |
| After 200 wrong first records, a minute's pause and one more, all 10,000 right records were late. | "Has kept moving for 10 s" held for a front that had moved once after a pause. The right records then lost their veto. | A front counts its moves, and needs ten as well. |
| With a placeholder date in 1 record of 9, in 64 partitions, no window of a minute closed in 90 s. | Three strays at a batch's end take a front back. Once the watermark has begun, it leads the front forward again. Before that the way back was a leap with a wait of 10 s, and some partition was always waiting. | A front that has kept moving leaves a leap to its old place, which has had its wait and has all votes. Ten records against it remove it, and [N80](N80-way-back-to-wrong-times.md) narrows it further. |

**Cost.** A front stores one more number. A record that moves it sets a flag. Wrong first times that have kept moving for 10 s now take ten right records to undo, where they took three.

**Tests.** `WrongTimesInOldDataTest.firstRecordsOnBothSidesOfAPauseAndThenRightOnesOneByOne` and `norDoStraysInARowAmongManyPartitions`. The simulator's `PlainWatermark` follows the new rules.
