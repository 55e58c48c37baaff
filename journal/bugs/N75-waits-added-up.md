# N75: two waits for producers added up to 70 s

**How it showed.** By reading, and then on three brokers. A steady stream ended just as its leader was frozen, and the job stood still for twice the 35 s that the manual allows.
A partition with occasional records got 40 s, and 7 s after a kill.

**Cause.** A reader did not ask for a partition's end while it waited for the former leader. The wait for a change of leader begins with the new leader's first answer, and so began only when the other had ended.

**Fix.** The reader asks the new leader at once, so the waits overlap. It also looks at the former leader again before it believes an answer, since it may have been paused after its last look.

**Cost.** One more question for each partition whose leader changes.

**Test.** `ProducerPatienceTest.theWaitsForAFormerLeaderAndForANewOneOverlap`.
