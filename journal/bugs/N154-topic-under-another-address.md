# N154: a job from an export could fill an output's topic a second time

**How it showed.** A tester of the operator's tools exported a running job with the sink `out`, whose output `alerts` went to `out.alerts`. A job from that export was given `alerts=kafka://K/out.alerts`.
The submit succeeded, and all alerts since the export were in that topic twice.

**Cause.** The submit asks the sink how far the exported job has filled it, under each name that it may have had. Kafka's looked only in the list of batches at the new address, `out.alerts._batches`.

**Fix.** If that list has nothing, the sink also reads the list of each other address that would give an output the same topic, provided that the topic has records (`TopicNames.otherBase`). The submit is then refused as for any sink that was given in another way.

**Left.** An output that is sent to a topic which another output had is not refused, since it repeats no row.

**Cost.** A submit from an export lists the topics once more for each output. It is also refused if the export does end where the topic does.

**Test.** `SinkSuccessionTest.aTopicCountsAsFilledUnderEachAddressThatGivesItTheOutput`.
