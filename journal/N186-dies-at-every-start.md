# N186: a broker with two damaged segments in one log died at every start. Narrowed

**How it showed.** A tester of the brokers' fixes cut one closed segment short, and wrote zeros into a later one. Kafka ended the process as it loaded the log, and did so again at the next start. Nothing was lost.

**Cause.** A start trusts sealed segments without reading them. By a reading of the code, Kafka reads the segments after a mended one for its memory of producers, and so meets damage that the patrol has had no time to find.

**Fix.** When Kafka ends the process during a start, the broker first marks all its seals as doubted. The next start then reads every segment, and mends both. The tester's case now serves after its second start.

**What is left.** The first start still ends the process, so something must start it again. Reading all segments after a mended one beforehand would avoid that, and has not been tried. The survey that would do so also
answers other brokers, who wait 60 s for it.

**Cost.** The start after a failed one reads and indexes all segments, whatever the failure was. On a large disk that takes long; it was not timed.

**Test.** `SegmentRepairTest.aStartReadsSegmentsWhoseSealsAreDoubted`. The slow `DurabilityTest.aBrokerStartsWithAShortSegmentBeforeADamagedOne` requires that a later start serves, and is expected to fail for the first.
