# N160: a new reader did not wait for a frozen former leader that was still listed as in sync

**How it showed.** A review of the tests found that the case of an idle partition which moves to a new reader had come to need the former leader to be out of sync. With that broker frozen and still listed, on scripted brokers,
the record that it held up went in a later batch.

**Cause.** A new reader took only the copies that are out of sync for former leaders ([W16](W16-faults-move-records.md)). A broker that has lost the lead by an election stays in sync for some seconds after it freezes, and for good if only its clients are cut off.

**Fix.** The reader also connects to each other copy in sync, and closes no batch of that partition by the clock until the copy has hung up. One that takes over 500 ms counts as a former leader.

**Cost.** It applies only to a partition whose leader has changed since its last record, in a worker's first 35 s with that epoch. On healthy brokers it costs one connection to each other copy. A copy in sync that Takt cannot reach holds
such a partition's job for up to 35 s, once for each worker that is new to the job, even if it never led.

**Test.** `FormerLeadersTest.soDoesThatOfAnIdlePartitionWhichMovesToANewReaderMeanwhile` and `norAtAllForOneThatIsInSyncAndHangsUp`.
