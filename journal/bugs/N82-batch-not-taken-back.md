# N82: a batch kept an outage's rejects if a later one had been taken back

[K5](K5-outages-became-rejects.md) has since replaced the guessing that this entry describes.

**How it showed.** An outage like known poison ended while one lane was in batch 5 and another in batch 4. Batch 5 was [taken back](W8-faults-as-rejects.md) first. Batch 4 then kept two rejects.

**Cause.** A batch is taken back once at most, and a worker remembered only the highest.

**Fix.** It remembers the highest 1,000.

**Cost.** None for a record that does not throw.

**Test.** `PassingFaultsTest.aBatchIsTakenBackThoughALaterOneHasBeen`.
