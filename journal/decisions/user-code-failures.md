# Failures in users' code

Every throw was a reject. A schema registry that was away for 2 s cost 1,031 valid records their decisions, and the next replay,
in which it answered, failed the job for good. An upgrade with a mistyped model path rejected 9,400. The options below were
weighed by reasoning; only the chosen ones were built.

## Which throws are the record's fault

`Decoder` declares `IOException`, and parsers extend it, so the type alone does not tell an outage from bad bytes.

| Option | Why not |
| --- | --- |
| Wait only for `java.net` and `java.nio.file` exceptions | `HttpURLConnection` reports a 503 as a plain `IOException`, and so do most hand-written clients. Those records would still be lost. |
| Reject a record that keeps failing while others pass | A registry client with a cache does exactly that for a new schema during an outage. The result would also depend on time. |
| **Wait for every `IOException` but a list of parsers' complaints** | Chosen. A mistake stalls the job with a sentence that names the record, and loses nothing. |

The batch is tried again by a new attempt. Retrying the record in place would be cheaper, but the lane could then not stop or move.

## How many exceptions are too many

A share of each batch cannot work: at one record a batch, one poison record is 100%, and a floor of ten a batch never trips.
A share of the job's whole life hides a new fault behind a long past. A balance that records pay off does both, but has to
outlast an attempt, or faults would decide where a job stops. So it is in the log's totals, and only the committer applies it.
One record can fan out to thousands of throws on many lanes, so receipts carry the 32 lowest hashes of the struck origins, which
merge in any order. The share is of the input, so a step behind a filter that passes under 1% can fail on all its records and
not stop the job. Counting each step's calls would cost every record.

The simulator's jobs threw on one record in forty to test rejects. They now throw `RejectedException`.

## Old jobs

Switching the rules at a recorded batch would have put a test in every changed path, and a decoder cannot be switched cheaply.
An upgrade already gives a boundary that no replay crosses, so the rules belong to a revision, and an old job upgrades itself.

The same boundary mends failed jobs. New code used to replay the old code's batches, so a fix that changed any of them could not
be deployed. An unchecked replay also ends in a checkpoint and a new revision, so that no later replay has to reproduce it.

## Calls that never return

A time limit on each call would fail jobs that are merely slow, so a call is left alone until someone needs its lane. Java cannot
end a thread, so after an interrupt only a restart frees the core. Restarting for every recovery would loop: the record moves to
the next worker, which hangs too. Therefore only a stop restarts at once, and a job that is to go on fails after 30 s.

Wrong guess: a stop needs only committed batches, so it cannot meet the hang again. A job that hung for an outside reason hung in
the replay as well, and `stop` waited for ever. That replay now has the same limit.
