# N233: After a coordinator outage, a job ran its backlog without a partition that was added meanwhile

**How it showed.** A tester of the connectors killed or paused the coordinators, added a partition, and sent on-time records to both for 20 s. The job then cut the whole backlog with the old partition alone,
and over 40 of the new one's 50 records missed their windows. The cuts were stored, so a backfill did the same.

**Cause.** Only the coordinator counted the partitions, and only a resumed job waited for that, for 5 s at most. Each entry of cuts seals the partitions that its job does not know, up to its own time.

**Fix.** The readers count too. Before a fetch, a reader asks that same broker for the topic's partitions if its process has had no answer for a second. While there are more than its job reads, it
fetches nothing, and says that it waits for its coordinator. It passes on what it has fetched only while it has a recent count. A batch closes only by that, so this holds for a new leader, a woken one, one that cannot reach the brokers, and with `cuts=none`.

A first version relied on the order of its requests alone, and still showed the bug in one of two runs. Its wait also had the job leave the worker out, so that wait is now a patient one.

Making a new leader wait for its own look would miss the woken one, and would stall each takeover while a broker is frozen. The Kafka client's own refresh may pick a frozen broker too.

A tester of the fix found one more way in. A worker that is left out tries its read again, and that reader's entries named the submit's count, so they sealed every partition that had been added since. Up to 37 s of
records were late. Such a reader now counts too, and names all that the topic has.

**Cost.** About one more request a second for each job, topic, worker and broker that it reads, and one round trip before the first fetch after a pause. When partitions are added, a job pauses for up to two seconds, and for
as long as its coordinator cannot reach the brokers. Records from a partition's first second can still be late, as they could be from its first two.

**Test.** `CutsTest.aJobRunsNoBacklogWithoutAPartitionThatWasAddedMeanwhile`, and `aReaderThatCommitsNothingSealsNoPartitionThatWasAddedSinceTheSubmit`. Three older tests let a job go on without a new partition, which is now only a moment long. Their readers do not stop for it, and their assertions are the same.
