# Two jobs from one export each win a sink, and both fail

**Found by** the independent test of the operator's tools, at c9991584. **State:** open; fixed for two submits to one cluster.

**How it showed.** No row came twice, but no job filled the topics any more. Deleting one and resuming the other failed, and a third submit was refused. It is a race: 2
of 3 runs, 2 of 9 rounds. With one sink, one job ran on (2 rounds).

**To reproduce.** Stop and export a job with several `--sink`s. Submit two jobs from that export at once, with the same sinks, and send input.

**Cause.** Each sink has its own `FirstWriteClaim`, in no order.

**Fix.** The leader refuses a job that goes on in an exported job's sinks while another from that export is at work on two or more of them. It counts a submit whose record is still being written.
An heir is left to its archive. Sinks are the same if their pinned forms are, since a label leaves out the options that may tell two apart.

**No whole fix is possible while sinks do not wait for each other,** as [the manual](../../docs/several-sources.md#sinks) promises. Let two clusters each reach only one of two sinks. Neither job can tell
that from having no rival and one sink away, so each must write to the sink that it reaches. Claims in a fixed order would end the race, but a first sink that is away would then hold up the others after every resume.

**What is left.** Jobs on two clusters can still split the sinks. So can a resume beside a new job, two jobs that spell their addresses differently, and two that are both given the same new sinks.

**Cost.** The second submit is refused even if the first job would have failed before its first row.

**Tests.** `KafkaJobsTest.ofTwoJobsThatComeAtOnceFromOneExportOneGetsAllSinks`. `SinkLossTest.aJobThatLosesOneSinkToARivalTakesNoOther` has the rival elsewhere, and is expected to fail.
