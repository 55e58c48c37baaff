# N80: a front went back to wrong times

Wrong first times had moved for 11 s and closed no window. Right records took the front back, and left [a way back](N54-before-the-watermark-begins.md) to its old place.

| how it showed | cause | fix, under semantics V3 |
| --- | --- | --- |
| The last right record of the batch was a straggler. The front returned to the wrong times, and all right records were late. | A straggler does not put a leap in doubt, and the way back has had its wait. | The way back counts only when the latest record is as far. |
| Right records had closed a window. One more wrong record then moved the watermark at once. | Only records ahead of the front vote, so with coarse times the way back lasted long. | Once the watermark has begun, a batch that ends short of it removes it. |

Both cases had been right before the way back was added.

**Cost.** None. The way back is stored as a leap with the step -1.

**Tests.** `WrongTimesInOldDataTest.aStragglerDoesNotSendAFrontBackToWrongTimes` and `norDoesOneMoreWrongTimeOnceRightOnesHaveClosedAWindow`. The simulator's `PlainWatermark` follows the new rules.
