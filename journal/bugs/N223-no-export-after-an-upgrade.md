# N223: a job that failed just after a live upgrade could be neither resumed nor exported

**How it showed.** A tester of the operator's tools restored a backup from between a live upgrade and the job's next checkpoint. The Kafka sink had later batches, so the job failed and advised an export.
`export` refused and advised a resume, and each resume failed within half a second. The state and the output stayed whole in the store.

**Cause.** An export needs a checkpoint of the present code ([W3](W3-export-after-upgrade.md)), and [the sink's check](N120-sink-after-a-restore.md) failed each attempt before it took one. The same held for every other refusal by a sink, of
either kind, and for an upgrade with a stop that had not ended.

**Fix.** A sink's refusal fails the job only once it can be exported (`SinkFailure`). Until then the worker asks the leader for the checkpoint that an export would ask for, and an upgrade that is under way ends. The refused rows stay unwritten,
and `waiting_for` has the reason. A job that 721f7938 left in that state is resumed once more.

| option | why not |
| --- | --- |
| Stop the job with a checkpoint, and then fail it | A stop waits for the sink, so it needs a second kind of stop, stored in the job's record. |
| A checkpoint at the start of each attempt that replays an upgrade | It slows ordinary recoveries, and misses a refusal in the middle of an attempt. |
| Export the earlier code too | It needs its options' values, which may be secrets. |

**Left.** One refusal comes only once: that of a write which finds that all brokers have lost the offsets before it. If the attempt ends while that waits here, only the reading for gaps can find the loss again.

**Cost.** A new message. A refused job fails two reads of the metastore later, and just after an upgrade, a checkpoint later.

**Tests.** In `SinkLossTest`, `ifItWasJustUpgradedItFirstTakesACheckpoint` has lost its mark, and `anUpgradeThatWaitsForItsResumeEndsFirst` is new.
