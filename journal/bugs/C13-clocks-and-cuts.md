# A fast clock stalled cuts

**How it showed.** A job on another cluster, with a clock 10 minutes fast, delayed the live job by 600 s. A job 2 hours ahead of the brokers stored no seal.

**Cause.** A seal is final for every job, whatever its time. And brokers refuse an entry that is stamped an hour ahead.

**Fix.** Before a seal that leaps by over 3 s, `ClockCheck` asks the brokers' time, at most once a minute. If they and another running job agree on an earlier one, the job's readers follow the brokers' clock. Bounding every job by the
brokers would stall a right job on brokers that are slow, and two clocks cannot show which is wrong. On a refused timestamp, Takt raises the limit of its own topic to 27 hours.

A lone job had no second witness, so the producers now are one. If the clocks differ, the topic's highest timestamp is read twice, a second apart, and a record that comes meanwhile on the brokers' time outvotes the job.
A single reading was tried first and dropped: on slow brokers, a record that is merely old agrees with them, and a right job would then ignore right timestamps.

**Still open.** A job that begins alone on a quiet topic with a fast clock closes batches that later jobs must wait for. It sees exactly what a right job on slow brokers sees, which must not wait. It has committed those batches as empty,
so a later job could score sooner only by disagreeing with it, or by running batches before their time. The engine cannot do that yet. Giving it an earlier origin would have run them sooner, but with other batch times than the first job's.
Letting the brokers alone outvote a job on a quiet topic was tried too. It stopped the fast job from sealing ahead. But it also set a right job on slow brokers back by their two hours, so that
`aJobRunsIfTheBrokersClocksAreTwoHoursBehind` failed, as did `ClockCheckTest.norDoesARecordThatWasThereBefore`. That test and the one of this bug begin with the same readings of both clocks, so no rule for sealing can pass both.

**Cost.** A reader that has been away for 3 s asks one more question, for at most 500 ms, before its first seal, and listens for a second more if the clocks differ. The fast job recovers once. A lone fast job can now seal 27 hours ahead instead of one.

**Test.** `ClockCheckTest`, `AgreementTest.aJobWithAFastClockFollowsTheBrokersAndHoldsNoOtherJobUp` and `aJobRunsIfTheBrokersClocksAreTwoHoursBehind`.

**Since then.** [K6](K6-the-brokers-clock.md) has a job follow the brokers' clock where they stamp the records. What is open remains only on other topics.
