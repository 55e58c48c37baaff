# K8: JSON in which no key matched read as all nulls

**How it showed.** A job read change events into a record of two optional components. The file had Kafka Connect's envelope, `{"schema": ..., "payload": ...}`.
The job finished with a row of nulls for each line, and no reject.

**Cause.** Unknown keys are ignored, and only a required field noticed that nothing was left. CSV checks its header for that. Avro and Protobuf
use the same check on their schemas, at any depth, so they did not have the hole; they now have tests of it.

**Fix,** under semantics V4. An object that has keys, and none of its record's, is a bad value at any depth. The reason lists both sets of names, and names Connect's envelope.
Files, Kafka and HTTP share the decoder, and a file of only such lines is refused at the submit. Where a required field is missing, the reason stays `id: no value`, except for the envelope.

| option | why not, or why |
| --- | --- |
| reject a record whose values are all null | `{"before": null, "after": null}` is sound. |
| reject `{}` too | A writer that leaves out nulls makes that of a sound record, and nothing in it is lost. |
| check only a file's first records, at the submit | Topics and HTTP have no such moment. |
| unwrap the envelope | It is one of many, and a job may want its `schema`. |
| refuse such a body over HTTP | The server does not know whether the job has a decoder of its own. The lines become rejects, as any bad value does. |

**What the fix would have broken.** HTTP turns CSV into JSON, leaves out empty cells and keeps the columns that no field reads. A row with values only in those would have been rejected,
where a file's is not. It now keeps one field's key, with null.

**Cost.** A job that reads only optional keys, from sound objects that have only others, now gets rejects. The changelog has the way out.

**Tests.** `StrangeKeysTest`, which also reads the same input under V3; `BodiesTest.jsonWithoutAnyFieldIsRejectedButNotACsvRowWhoseFieldsAreEmpty`; two in `FramedFormatsTest`.
