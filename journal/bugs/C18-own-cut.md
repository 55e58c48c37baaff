# A lone job conflicted with its own cuts

**How it showed.** With producers that linger 130 ms, a job recovered about every 2 s over "another reader's" cut.

**Cause.** A busy partition gets three graces, and an early cut was allowed for as long. The partition could look quiet after one grace, be sealed, and then turn busy through a burst while that seal was on its way.
A timestamp that was in the future when it was fetched could do the same.

**Fix.** A cut is foreseen only within one grace, before which no reader's clock can have closed the batch, and never from a record that was fetched well before its timestamp.

**Cost.** A batch whose closing record comes between one and three graces late waits for its seal's round of replication before it runs. Not timed.

**Test.** `EarlyCutTest.aBurstThatComesWhileTheReadersOwnSealIsOnItsWayIsNotCutEarly` and the one after it.
