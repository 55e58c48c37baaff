# N242: a timestamp in the future is believed if the job is down meanwhile

**How it showed.** A tester of the connectors killed the workers for 25 s, and meanwhile sent one record with a Kafka timestamp 20 s ahead. After the restart, the partition's next 70 records went in the batch of
that time, and 56 missed their windows. Without the fault none did. The code is as in ef2796fd.

**Cause.** A timestamp is held against the clock at the fetch, by which time it lies in the past.

**Why it cannot be fixed from the log.** Take a partition with the timestamps 20, 1, 2 and 3 s, which a job first reads at 25 s. Either the first record was sent at 0 s with a wrong time, and the others on time. Or it was sent
at 20 s, and the others after it by a producer that had been held up. A calm run makes four batches of the first history and one of the second, and both leave the same bytes in Kafka. So any rule, such as a vote of the later records, is wrong for one of them.

Only the time of arrival tells them apart. Unchanged Kafka does not keep it. For Takt's own brokers, notes of arrival were built for [W16](W16-faults-move-records.md), and moved punctual records. Notes that serve only to disbelieve
a future time might not; that was not tried, and it would need a stored and replicated format. `message.timestamp.type=LogAppendTime` avoids the bug, and `message.timestamp.after.max.ms` has the brokers refuse such records.

**Cost.** None.

**Test.** `AgreementTest.norDoesItBelieveATimeThatWasInTheFutureWhenItCame` is expected to fail.

**Since then.** [K6](K6-the-brokers-clock.md) has the brokers stamp the topics that a submit creates, and that test passes on one.
