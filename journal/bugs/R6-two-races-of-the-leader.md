# Two races of the leader

Both showed in tests that had passed, once workers asked for the time more often and so shifted every seed's timing. Neither gave a wrong answer.

## New values kept a long rebuild from ending

**How it showed.** All four workers restarted, and a parameter was set every 2 s. The rebuild needed 15 s, and was begun anew after 10 s twice.

**Cause.** A value waits 10 s for a rebuild, and twice as long after that was too short. But the doubled wait passed only to the next attempt. That one ended while it still waited for a worker to stop, and its successor began at 10 s again.

**Fix.** The wait stays until an attempt has committed. Test: `CheckpointGapTest.inTheEndEvenOneThatTakesLongerThanTheyWait`.

**Not mended.** The first of those attempts had one worker, since the other three had loaded the job a few milliseconds later. A job that has been under way waits for nobody, even where all of its state must be rebuilt.

## A deposed leader took its old promotion for a defect

**How it showed.** The leader froze for 4 s while a shadow stopped for its promotion. Its successor let both jobs go on. The old one woke, found the shadow 40 batches further, and reported a broken invariant. It wrote nothing.

**Fix.** A shadow that is past the live job's last batch shows that another leads, and the request is answered so. Test: `PromotionFaultsTest.aFaultAtEachStepCostsOnlyTime`, with a frozen leader once the shadow has stopped.
