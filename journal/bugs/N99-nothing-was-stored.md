# N99: ingest said "nothing was stored" of a request that was stored in part

**How it showed.** A tester of [N115](N115-lowered-limit-stops-ingest.md)'s fix sent CSV with a key, of 3,000 small records and one that a lowered limit no longer let in. The repeat got 413 with the 3,000 stored, also after the limit was raised.
A client that believed it would have sent those again under a new key.

**Cause.** Only JSON was spared the check of sizes once its key was known. A CSV body that the job refused passed that refusal on, if any piece was missing. And the limit was read anew only after a broker had refused a piece, which the check prevented.

**Fix.** No request with a known key is refused for its records' sizes. One that is stored in part, and of which the upgraded job can make no records, gets 410. The limit is read anew before any record is called too large.

**Cost.** A request with a record that is too large costs a question to the brokers.

**Test.** `IngestUpgradesTest.aRequestThatIsStoredInPartIsNeverToldThatNothingWas` and `AppenderTest.aRaisedLimitIsSeenBeforeARecordIsRefused`.
