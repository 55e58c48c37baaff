# N735: after an upgrade, an heir wrote rows to the wrong topics

**How it showed.** A job with two Kafka sinks was upgraded, and its heir was submitted with the first `--sink`s, as the manual says.

| the upgrade | the heir |
| --- | --- |
| added an output | It ran without a word. All 96 windows also went to the topic of late records, the 25 late records to `rejects`, and rejects to `_batches`. |
| dropped an output | Its sink waited for good, with an `ArrayIndexOutOfBoundsException`. |

**Cause.** A sink numbers its logs by the outputs that it was opened with, and upgrades keep those. The heir took the sink's plan from the archive, and its outputs from the latest code.
The digests were right, since they do not cover where a row goes. Giving an output another `--sink` shifts the numbers in the same way.

**Fix.** The archive has all outputs that the job has had, and an heir starts with those. Outputs that went to the store stay there unless they are given a sink. A submit that would give an inherited sink
other outputs is refused with both lists. The sink's earlier Avro and Protobuf schemas are inherited too, since rows with fewer columns use them.

Topics by name in the plan would not have done: the counts of rows are by log too.

**Test.** `ArchiveInS3Test` has the added output and the refusal. The dropped output was run by hand, before and after. The earlier schemas were not run.
