# N223: a job that fails just after a live upgrade can be neither resumed nor exported

**How it showed.** A tester of the operator's tools restored a backup from between a live upgrade and the job's next checkpoint. The Kafka sink had later batches, so the job failed and advised an export.
`export` refused and advised a resume, and each resume failed within half a second. The state and the output stay whole in the store.

**Cause.** An export needs a checkpoint of the present code ([W3](W3-export-after-upgrade.md)), and [the sink's check](N120-sink-after-a-restore.md) fails each attempt before it takes one.

**Fix.** None was tried. A sink's refusal could stop the job with a checkpoint, and only then fail it. `takt stop` before a backup avoids the bug, since it takes that checkpoint.

**Cost.** None.

**Test.** `SinkLossTest.ifItWasJustUpgradedItFirstTakesACheckpoint` is expected to fail.
