# A record that is stamped far ahead sets where `start=TIME` begins (T62)

**Found by** the independent tests of 90a5ac5d, as a lead. **State:** no bug.

**How it showed.** The job began at that record, and so read the older ones behind it too. It lost none.

**Why it stays.** The manual defines the start as each partition's first record "with that timestamp or a later one", which is also what Kafka's consumers get.
Only a clock can tell that a stamp is ahead. If the submit's clock had a say, a live job would pass over a record that is an hour ahead, and tomorrow's backfill would begin at it.
Two jobs with the same `start` would then make other batches. The manual now says that a wrong stamp counts here.

**Test.** `BeginningTest.aTimeBeginsAtTheSameRecordWhetherOrNotItsStampIsStillAhead`.
