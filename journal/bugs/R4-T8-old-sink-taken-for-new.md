# T8 and T9: a job from an export took the old sink for a new one

The independent tests of the operator's tools, and of clients and connectors, each found both.

## How they showed

- **T8.** `TOPIC._batches` had expired, after a week, or had never got a marker. An export that did not end where the sink did was accepted. 100 rows came twice, or 200 of 300 never came, and `submit` and `stop` exited with 0.
- **T9.** The sink's address lacked `key=card` or `format=csv`. The same topic went on without keys, or in JSON.

## The cause

Only a marker of the job's showed that a sink was the old one, so "unknown" counted as "new". The export has the topics' ids, and the format and key, but only an heir looked at them.

## The fix

`ExportedTopics` compares the id of `TOPIC._batches` with the export's. An export without ids is compared by its address.
For the old sink, the format and key must be the same. If it lists no batch of the job, the export must be of a job that had stopped with all its output published.
Such an export is safe without markers: if the job was resumed since, it holds the claim for the next batch, and claims never expire.

The first form looked only at the exported sink of the same name. The independent test of the fix passed it with `--sink out=ADDRESS` for `--sink ADDRESS`, so all exported sinks are now compared.

Keeping the markers for good was the other option. It would not mend topics that exist, or those that users make.

The tests are `KafkaJobsTest.theOldSinkIsNotTakenForANewOneOnceItsListOfBatchesHasExpired` and `SinkSuccessionTest.aTopicKeepsItsKeyAndFormat`.
