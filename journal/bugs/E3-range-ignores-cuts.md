# A range put late records in other batches than the live job

**How it showed.** A record that came late was in a later batch in the live job, and in the batch of its timestamp in a range (`end=`). Nothing said so but the manual.

**Cause.** A range's reader knew only timestamps.

**Fix.** A submit notes where the logs of the topic of cuts end. `SealedRangeReader` gives those seals to the same `PartitionSealer` as a live reader, and a range over lost cuts is refused as a backfill is.
Seals that are stored later are not used, so every attempt makes the same batches. Stored ranges, and jobs from their exports, go on by timestamps.

The other option was to run a range on the live reader, which stores seals. A mere look at a topic would then need the right to create one, and would make history that is loaded afterwards late.

Two ways to differ in silence were found later. The submit looked for the topic of cuts in the list of topics, which leaves out those that the login may not see, so it took them for missing. It now asks for that topic by name.
And a range asked the schema registry anew, so it read records that the live job had rejected for an unknown schema. It now follows the answers that were stored at its submit.

**What is left.** `cuts=none` and `accept=lost_cuts` ask for other batches. A range closes no batch for others, so a record that no job had cut at its submit can still be cut otherwise later:
one that arrives just as a live job closes its batch, or one whose timestamp is in the future. A range with an `end` that the live job has passed has no such record.

**Cost.** Each lane reads its logs of cuts from the range's start on, which for a long range is up to 150 MB for each day and worker of the live job. That was not timed. A range needs Read on `takt-cuts-*`,
is refused in more cases, and fails if the topic of cuts is deleted while it reads. Its pinned form has one more key.

**Test.** `SealedRangeTest`, `SchemaLogTest`, and the three cases of `AgreementTest` that begin with `aRange`.
