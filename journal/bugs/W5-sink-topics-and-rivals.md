# W5: a job from an export swapped its sink's topics, and two such jobs both published

**How it showed.** After an upgrade had added an output that was defined first, `submit --from` sent it to `out`, and the payments to `out.payments`.
Two jobs that were submitted from one export at once wrote 3,100 of 3,200 rows twice.

**Cause.** Topics were named by the outputs' order. A rival was only found by a look, which every write put off, and only if it had written last.

**Fix.**

- An export says which output has the plain topic (`TopicNames`). For an older export, that is the one output without a topic of its own name; if the
  topics do not show it, the submit is refused.
- Before its first write from a batch at which there may be an export, a publisher claims that batch in `TOPIC._claims`, and the first claim holds
  (`FirstWriteClaim`, `SinkClaims`). The exported job claims too when it is resumed. The claim waits for the first committed batch, so a successor that fails at once blocks nobody.
- A write to `TOPIC._batches` that lands beyond its tip reads what lies between. That finds jobs from different exports of one line, after some rows.

A claim in `TOPIC._batches` itself would need no further topic, but every reader of that topic would have to learn to pass over it. One producer id for all
jobs of a line would store each index once, but from jobs whose batches may be cut differently.

**A user's sink.** A `LogSink` has a claim if it implements `claimFrom`. A `Sink`'s progress does not say which job wrote it. At first a job only failed if a claim found the sink beyond its own last batch,
so rivals that kept level both ran on. Noting each commit would not do: after a commit that throws, progress that has moved may be the job's own or the rival's.

But a claim fences all earlier writers, so whoever claimed last before the progress moved has written it. The metastore now keeps that order (`SinkUsers`). Shard 0 reads the entry, claims, and writes the entry
on condition that it is unchanged; only then does it write rows. A job that finds the progress moved after another's claim fails. A job that has claimed and written nothing stands in nobody's way. The other shards wait until shard 0 has committed once.

**Left then,** and [closed since](K10-a-sink-stores-its-writer.md), which replaced `SinkUsers`. The jobs must be on one cluster, both still exist, and have the same pinned sink. Beyond that no fix is possible with this contract: a job whose commit threw, and which then finds just the progress that it tried to store,
sees the same whether it is alone or a rival has stored that. It must go on in the first case, so it does in the second. Only a sink that stores who wrote could tell, which is a `LogSink` with `claimFrom`.

**The other shards of a resumed job.** A review of the code found that these took a commit from before the stop as their permission. If a successor got shard 0 first, they wrote one batch of the losing job.
The permission now holds for one *run*, which ends when the job stops, fails or is cancelled, since only then can it be exported for that sink. In each run the other shards wait until shard 0 has committed, or has found them behind itself.
They ask again after their claim, and a submit from an export claims every shard, so a frozen worker's writer from an earlier run is fenced too. A permission for each attempt would have made every recovery wait, and shard 0 carries on through one without a new claim.
A job's first batch, and the first after a resume, reach the other shards about 0.1 s after shard 0, or a second later if those batches are empty. That was not timed.

**Cost.** One more topic for a sink whose job is resumed or succeeded, which a submit from an export must be able to create or use. The first write after a resume waits for
the claim, as does one after a recovery that finds the sink behind the checkpoint; that was not timed. In a topic of batches that jobs share, a write costs four more requests. Each claim of a `Sink`'s shard takes a few more reads of the metastore, and of shard 0 a write; the entry is a new stored format.

**Tests.** `SinkSuccessionTest`, `SinkLossTest.aResumedJobThatARivalHasOvertakenFailsBeforeItWritesARow`, `SinkUsersTest`, `SinkAcrossRevisionsTest`.
In `SinkUsersTest`, the case of two clusters is expected to fail. `SinkAcrossRevisionsTest.aResumedJobThatASuccessorOvertakesWritesToNoShard` shows the race on a real cluster.
