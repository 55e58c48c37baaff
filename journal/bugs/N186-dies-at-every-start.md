# N186: a broker with two damaged segments in one log died at every start.

**How it showed.** A tester of the brokers' fixes cut one closed segment short, and wrote zeros into a later one. Kafka ended the process as it loaded the log, and did so again at the next start. Nothing was lost.

**Cause.** A start trusts sealed segments without reading them. By a reading of the code, Kafka reads the segments after a mended one for its memory of producers, and so meets damage that the patrol has had no time to find.

**The first fix.** When Kafka ends the process during a start, the broker first marks all its seals as doubted. The next start then reads every segment, and mends both. The tester's case now serves after its second start.

That left the first start to die, and something had to start the broker again.

**The second fix.** `StartReads` works out what Kafka will read. Before Kafka indexes a segment, it drops all later snapshots of its producers. It then reads on from the last sound snapshot to the log's end. So the kind is wider
than two damaged segments: a damaged index, a rebuilt log, or a snapshot that is missing or damaged each make it read sealed segments. The broker now scans those while it plans a log, and plans again if one is damaged.

| where to scan | why not |
| --- | --- |
| in the survey | It also answers other brokers, who wait 60 s for it. |
| after the logs have been rebuilt | A second loss would be found only once the ledger has changed, though nothing may change before an operator accepts a loss. |
| all segments of a log that needs any work | Kafka reads only the later ones. |

The first fix stays, for damage that this does not foresee: without it such a broker would die at every start.

**Cost.** A usual start reads one snapshot more for each log, and no sealed segment. Otherwise it reads once more what Kafka is about to read. Neither was timed. Kafka would pass over some of that damage, such as a flipped bit in a value.
If no other broker has those records, the start now names the loss and waits.

**Tests.** `StartReadsTest`, and the slow `DurabilityTest.aBrokerStartsWithAShortSegmentBeforeADamagedOne` with real brokers, whose first start now serves. `SegmentRepairTest.aStartReadsSegmentsWhoseSealsAreDoubted` has the first fix.
