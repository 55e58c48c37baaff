# N200: A job with `start=TIME` can skip all existing input

**How it showed.** A tester of the fix of [N188](N188-look-up-by-time.md) trimmed a topic past a record whose timestamp was later than the rest of its segment. With no
fault, a job with a start between those times read 1 of 1,001 records. ef2796fd does the same.

**Cause.** Kafka asks only the first segment whose newest time reaches the wanted one, and that time counts trimmed records. It then answers that there is no such record,
which `Beginning` takes for the topic's end. `CutTopic` and `RangeSeals` use such answers too.

**Fix.** None has been tried. `TimeGuard` could go on to later segments. For other brokers, Takt would have to read on from the log's start when it gets no offset.

**Cost.** None.

**Test.** `GuardsTest.aLookUpByTimeGoesOnPastASegmentWhoseLatestRecordIsTrimmed` is expected to fail.
