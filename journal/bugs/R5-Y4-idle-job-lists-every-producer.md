# An idle job fetched 37 MB a second from a user's broker (Y4)

**How it showed.** A quiet `LogAppendTime` partition had had 100,000 short-lived producers. A job without input kept the broker sending 37 MB a second.

**Cause.** [The proof](R4-proof-closes-a-batch.md) sends `DescribeProducers` for each quiet batch, only to take the log's lock. The answer has 37 bytes a producer.

**Fix.** After a proof whose list is over 16 KiB, the partition rests for as long as keeps the topic near 2 MiB a second, and at most 10 s (`IdleProofs`). One proof then closes all the empty batches.
Meanwhile each process asks for the ends of all partitions of the job's topics every 50 ms (`TopicActivity`). If one moves, the rest ends, so a record waits for no rest, whichever worker reads it.

| option | verdict |
| --- | --- |
| Leave the lock out where the list is large | A slow append would then be late, and the log alone would no longer decide. |
| Another request that takes the lock | We know of none that needs only Read. That is from memory of Kafka's source, and one that does so by chance would differ between versions. |
| Rest whatever the topic does | It bounds the traffic, but makes every row of a busy job seconds late. |
| End the rest only for this worker's records | A batch needs all partitions, so another worker's record would wait. |
| Watch only the crowded topic | Built first. A quiet topic of chargebacks would then make every payment late. |

**Result.** With 100,000 producers, 2.1 MB a second in one run. The median empty batch was committed 975 ms after its close.

**Left.** A quiet, crowded partition beside busy ones is still listed for each batch, since those batches have rows. A job's source that is no topic is not watched, so its rows wait for the rest.

**Tests.** `IdleProofsTest`.
