# A sink publishes behind a gap

**Found by** the independent test of input, at c9991584. **State:** open. No fix was built.

**How it showed.** A broker started without one segment of a sink's partition. 20 rows were published behind the 166 lost ones, and `stop` exited with 0.

**Cause.** Neither publishing nor a stop waits for `GapWatch`, whose reading ends with its publisher.

| option | by reading |
| --- | --- |
| A look waits for the reading. | Each new leader and each new publisher would stop the sink for a whole partition's reading, against the promise of 10 s. |
| It waits for some seconds only. | That covers only small partitions. |
| Store with each tip the leader epoch and offset up to which it was read, and let a stop wait for the rest. | It needs a new version of the progress of logs. It mends the stop and short-lived publishers, and is the one to try. |

**Test.** Expected to fail: `SinkOnFailingBrokersTest.noRowIsLetInBehindAGap`.
