# T52: a range scored records from after its end

**Found by** the independent check of clients' records against the promises.

**How it showed.** A submit with a past `end` waited 3 s for a transaction. Ten payments came meanwhile, 7 s after that end, and were scored. So were those of a producer whose clock was 5 s ahead. With `end=latest`, such a record was in an earlier batch than its stamp's.

**Cause.** The submit read the clock before the end offsets, and took every stamp over 200 ms later for wrong. A wrong stamp ends no partition. A live job believes 30 s.

**Fix.** A range believes stamps up to 30 s after the moment at which its ends were read. It costs nothing. A stamp that is further ahead is ignored, as by a live job. Stored ranges keep their limit, so that they replay as they ran.

**Test.** `SealedRangeTest.aRecordThatIsStampedJustAfterTheSubmitBeganEndsItToo`.
