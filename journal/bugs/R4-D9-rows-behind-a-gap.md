# A sink publishes and stops behind a gap

**Found by** the independent test of input, at c9991584. It was known as U2. **State:** fixed for the stop, for small partitions and for wide gaps. Open for a narrow gap deep in a large partition.

**How it showed.** A broker started without one segment of a sink's partition. 20 rows were published behind the 166 lost ones, and `stop` exited with 0.

**Cause.** Neither publishing nor a stop waited for `GapWatch`, whose reading ends with its publisher. A stop went by the stored progress alone, so it also missed a lost *end* of any partition that had no row since its last look, up to a minute before.

## The stop

Once all is published, the leader asks the publishers for an audit (`SinkAudit`, `LogAudit`). A log passes if a request from then on finds all its rows, and its reading is over. That reading then goes at full speed. A finish does the same.

| how the leader could ask | why not, or why |
| --- | --- |
| Store a loss, so that all logs are looked at | The published batch falls for a second, which backpressure and the archive read. |
| A count in the progress of logs | A stop that is called off must take it back, and that entry has no room in the widest sink. |
| Messages, repeated until all logs have passed | Chosen. It ends when the leader stops asking. |

Each publisher stores the leader epoch in which it has read a log (`SoundTerms`), so its successor's rows and a later stop need not wait. The successor still reads in the background: by our reading, older brokers can keep an epoch through a restart of the whole cluster.

## The rows

| option | why not, or why |
| --- | --- |
| A look waits for the whole reading. | Kafka has no request that shows a missing record batch but a fetch of it. A week at 10 MB/s is 6 TB, or 8 hours at 200 MB/s, after each restart of a broker. Input would be refused meanwhile. |
| Read each follower before it can lead. | A broker that returns takes its leads back within minutes, so the wait is the same, with three times the reads. |
| Compare sizes from `DescribeLogDirs`. | It needs the exact bytes from the log's start on, other producers' included. |
| Wait a second for the reading. | Alone, that covers some 100 MB. |
| Also sample offsets, and read across any hole (`HoleSearch`). | Chosen. After k samples it has found any hole wider than 2/k of the partition, at any size. |

Rows wait for 64 fetches of a topic and at least a second, and at most 5 s, since old segments may be out of reach. The first script now publishes no row behind its gap, which is the 23rd of 25 segments.

U2 also named a refusal that was raised only once: a leader that has lost all takes a later row at offset 0. Each look now finds that, since nothing can have expired from a log that starts at 0.

**Cost.** After a change of leader, a large sink pauses for 1 to 5 s. A stop takes one more look at each partition, and after a recent change of leader the rest of that partition's reading. `accept_gaps` ends that wait. Two messages, and one entry in the metastore. While nodes of c9991584 remain, there is no audit.

**Left.** A gap that the samples miss is named only when the reading gets there, and rows go behind it until then.

**Tests.** `SinkAuditTest`; `SinkOnFailingBrokersTest.noRowIsLetInBehindAGap`, `aWideGapIsFoundInFewerFetchesThanRowsWaitFor` and `aPartitionIsSoundOnlyUnderTheLeaderThatItWasReadFrom`;
`SinkTipsTest.aRowThatAnEmptiedLeaderHasTakenIsRefusedAtEachLookUntilThatIsAccepted`. `rowsWaitForAllOfALongReading` is expected to fail.
