# Which known losses and wrong answers are no bugs

**The problem.** A review of 2b5a7ad3's known issues called twenty cases no bug, and four more the harm of earlier releases. Its proofs came from reading. Each was checked here by somebody who had not made it: against the code,
the earlier attempts, and a test where one could decide it.

**The rule.** A case is a bug if a fix exists that costs sound jobs nothing. Those that stand are [in the guarantees](../../docs/guarantees.md#limits-and-why-they-stay), each with a passing test of what still holds.

**The result.** One proof failed, and its bug is fixed. Six others claimed too much, and the guarantees state them as corrected. No check here ran real nodes under faults: the tests use one real broker, scripted brokers or the simulator.

## The proof that failed: R4-D11

The proof was that Kafka announces no raised `max.message.bytes`, and that `reconnect` applies it at once. The first half is true. But `Reconnection` began its review only after it had answered. So an operator could raise the limit,
wait for `reconnect`, send a large record, and still find its row in `rejects`. With an archive, the change also waits for a round of that.

| option | verdict |
| --- | --- |
| Review before the new login is stored | The old login may no longer work, which is what `reconnect` is for. |
| Wait for the review without a limit | A sink that is away would hold up the command that is to mend a source. |
| **Store, review, and then answer, after at most 3 s** | Kept. `resume` already waited so, and both now use `SinkUpkeep.reviewBefore`. |

It costs a `reconnect` a few requests, and a running job nothing. If the review takes over 3 s, or the leader changes meanwhile, the limit applies some seconds later, as it does without the command.
`SinkRulesTest.aReconnectIsAnsweredOnlyOnceTheJobHasTakenSuchAChange` failed before the fix.

## Batches that the log does not decide

All of these rest on a definition: a Kafka job's input is the log and its stored cuts. A definition can excuse anything, so each got two questions. Do all jobs really agree? And could the log have decided, at no cost?

| id | what was tried | verdict |
| --- | --- | --- |
| K6 | Other ways to read a broker's clock. The answer to a write has it, but a job may only read its input, and the clock can step after any probe. The quorum's description has only the controller's. A grace that grows with each late stamp would still move the first record. | It stands. A reader cannot tell *in time*; it does learn of it afterwards. |
| R4-A2 | To wait for the one replica that does not answer. A dead broker looks the same, and [that wait](../bugs/R4-proof-closes-a-batch.md) stopped jobs for good. | It stands. |
| R4-T39, leaders that have not heard | Readers were kept unaware of a new partition on a real broker, until its record's batch had closed. The record came once, in a later batch, and a backfill had it in the same. To ask every broker is the only complete rule, and one frozen broker would stop it. | It stands. |
| W16, N242 | A record 5 s late, and one 10 s ahead, with the job that was away cutting first, and then with a live job cutting first. Three jobs agreed in all four cases. | It stands. The old tests compared two jobs with `cuts=none`, which share no input by the definition. |
| E1, with no job left | A cluster could remember the topic of cuts after its last job is deleted. It would then refuse whoever has cleaned up on purpose, and another cluster would still know nothing. | It stands. |

The definition has two edges that the proofs did not name. A job with `cuts=none` agrees only with its own replays. And jobs that name different brokers in `cuts=` have different inputs.

## Losses

| id | what was tried | verdict |
| --- | --- | --- |
| R4-D8, on users' brokers | A check of the settings, or of the replicas in sync, after each write. It adds a round trip to each call, and an unclean election still takes what was acknowledged before the change. | It stands. |
| R4-A6, a compacted leader's lost segment | With `min.compaction.lag.ms`, a gap among young records is no compaction. But the default is 0, and the rule would stop a sound job after that setting is raised. Gaps in producers' sequences come from compaction too. | It stands. |
| R4-D9, U2 | A reading that makes no headway: rows go on, and the stop waits. | It stands, but "waiting mends nothing" is too strong. A reading at full speed would name the gap sooner, while the store may still have the rows. That halts a large sink for hours after each restart of a broker, so it is not free. Only leaders are read, so a follower's gap is named once it leads. |
| E4 | A log was emptied with the input whole. The sink named the batches, and wrote no row behind them. [The attempt at a fix](../bugs/R4-E9-E4-whole-input.md) grew every job's disks for life. | It stands, as a choice of cost, and not as an impossibility. |
| E9 | Four disks of six were emptied. The job committed nothing more, and named the loss. [The last attempt](../bugs/R4-E9-four-disks.md) at a fix would take up to a third more disk for checkpoints. | The same. |
| N4 | An owner that has sent its last byte and closed its side is still heard while it waits. So only a client that wants no answer is dropped. | It stands. |
| K4 | An application took the group after the job had written. It found the job's offset, and its own then stayed, also through a `delete`. | It stands. But no page said that the prefix is reserved; `docs/kafka.md` now does. |
| N840 | "It leaves no trace" is true only of the brokers, since a coordinator's index knows the old topic. A refusal by that index would need another act of consent than the runbook's, and would miss every new coordinator. | It stands. A deletion by the pattern `takt-*` gives that consent unawares, so the guarantees warn of it. |

## Answers

| id | what was tried | verdict |
| --- | --- | --- |
| E10 | "Partitions are fetched apart" does not cover one partition, where a transaction would show at once. But a consumer's `max.poll.records` splits that too, and transactions would cost every sink a coordinator's round trips. | It stands, with both reasons. |
| N370 | To stamp a row with its batch's commit would give a backlog old timestamps, which brokers refuse or expire. To pass the last stamp on with each turn would be cheap, but must then be stored to outlast a publisher, for an order that nothing promises. A topic with `LogAppendTime` gave rising stamps for publishers that were 30 s apart. | It stands. |
| R4-A18 | To ask the registry now and then, and stop at a changed id. That stops only after wrong rows, and also stops a job whose producers still mean the old schema. To ask in each batch makes the registry a part of every commit. | It stands. A job kept the first schema on another worker too. |
| a long fraction in a `float` | 4,000 numbers within 10^-40 of the middle between two floats, in CSV and JSON, since [a detour through a double](../bugs/R4-T63-a-float-rounded-twice.md) once rounded twice. All gave the nearest. `250000.01000` is read though `250000.01` is rejected. To strip zeros first would reject one in a hundred of the large values that `%.6f` prints. | It stands. |
| N751 | "The tombstone is rejected by name" holds only if the table has a row under the tombstone's key. If the row lies under another key, and came without its own, the tombstone finds nothing and says nothing. To reject each such tombstone would also reject those that are merely repeated, and delete no row. | It stands, as corrected. |
| K5 | The reject has the record, its offset and the exception. An outage that throws as one holds the batch, and the record is scored afterwards. | It stands. What earlier stages did for the record stays, so to send it again counts it twice there. |
| N616 | A mirror repeated two records after the submit. Each was scored as often as the log has it. | It stands: a record that is in the log twice is two records. |

## The harm of earlier releases

| id | what was tried | verdict |
| --- | --- | --- |
| R4-A4 | The digest was removed from a running job's description, on a real S3 server. The job wrote it again, and a restore with another value was refused. By reading, a new leader does the same for a job at rest, since a changed `CodeNote` is news. | It stands. Only an archive whose job never ran on 2b5a7ad3 or later has no digest. |
| N125 | `OfflineReplay` reads neither a batch's blocks nor its owners, so `takt replay` gives the rows. It needs the input and the lineage, which ef2796fd may have trimmed. No replay of 0dc1a56's own folders was run. | It stands, while those exist. `takt read` could do the same, but only by running the whole job in each reader's process. |
| N120 | Behind another producer's transaction, the forgotten rows came a second time, and no row was left out. | It stands. |
| N221 | A reader could check a batch's digest. But that needs all of its blocks, and those readers have had the stale rows already. | It stands, by reading. `RestoredMetastoreTest` shows that no later restore does this. |

**L1 is not of this kind.** An earlier release's old folder is refused until it is emptied by hand. That loses nothing, and is a stop, which a worker could avoid by setting the folder's blocks aside. Its expected failure stays,
beside a new test that the folder is kept and that the way on works. It was replaced at first, by mistake.

## Tests

The expected failures of these cases demanded what no design gives, and so checked nothing of what Takt does then. Two are removed, since `LostForGoodTest` has the same cases with the named stop. The others are replaced, in their classes.
