# Two jobs from one export each win a sink, and both fail

**Found by** the independent test of the operator's tools, at c9991584. **State:** open.

**How it showed.** No row came twice, but no job filled the topics any more. Deleting one and resuming the other failed, and a third submit was refused. It is a race: 2
of 3 runs, 2 of 9 rounds. With one sink, one job ran on (2 rounds).

**To reproduce.** Stop and export a job with several `--sink`s. Submit two jobs from that export at once, with the same sinks, and send input.

**Cause, from reading.** Each sink has its own `FirstWriteClaim`, in no order.

**A fix to consider.** Claim a job's sinks in one fixed order, and go on to the next only after winning the one before. The earlier sink's `Published` would show the win, for either kind of sink and with no new format. But a first sink that is away would then hold up the others. None was tried.

**Test.** `SinkLossTest.aJobThatLosesOneSinkToARivalTakesNoOther`, which is expected to fail.
