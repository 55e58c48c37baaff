# Shadows and their promotion

**Problem.** An upgrade starts new state empty, so a feature over 30 days needs a second job that reads history and then takes the live job's place. By export and a new submit,
300 payments gave 200 rows or 400, by the order in which the two jobs were stopped. [The first design](protocol-6.md#promotion) was reviewed on paper. What was built has fewer parts.

## What was left out of that design

| the design had | what was built | why |
| --- | --- | --- |
| A shadow that takes each batch's cuts from the live job's manifests | An ordinary job whose plan ends at the live job's last commit | Stored cuts already give every job on a topic the same batches. A promotion compares both jobs' offsets, so it does not rest on that. The price: no shadow of a job with `cuts=none`. |
| Its own batch numbers, and a `clockShift` wherever state reads the clock | The live job's origin | We took it that a topic's batch 0 opens at its oldest record, whatever `start=` a job has, so that history has numbers already. [That was wrong](../bugs/R5-history-before-the-live-job.md). History in another source is not covered. |
| A copy of the checkpoint into the live job's blocks, reserved by `incoming` in the head | One new index that names the shadow's chunks | Nothing is copied, so no format changes, and the live job's checkpoints go on meanwhile. The price: the stopped shadow stays for a retention. |
| `isFirst` and a carry in the checkpoint | A list of promotions in the record, and the last manifest's carry rewritten in the same write | Seven places read a manifest's carry. An imported job's first manifest does the same. |
| A rollback as an ordinary upgrade | That, but `--drop` must also name the states that the promotion ended | The upgrade would let them begin empty unasked. |

The index is flattened into one layer. With the shadow's own layers, any first few of them would pass for an earlier state of the live job.

## What keeps it right

- **Before the one write,** all that is stored is a higher fence and a stopped shadow. The pause is in the leader's memory, so a new leader resumes the old code without knowing of it.
- **A shadow's record has a cursor** into the live job's values. Only values that a batch was committed with are copied, since an archive can take others back.
- **A shadow never passes the live job.** A plan alone does not ensure that, since workers pass over empty batches beyond it.
- **A promoted shadow cannot run or be deleted,** which each leader reads from the live job's record. A later checkpoint would trim the chunks.
- **Lost chunks are made again as the shadow's,** from its other side and its lineage. A replay of the live job's own batches would give the old code's state, and digests notice that only for keys that a later batch touches.
- **The archive skips a round** whose record is older than its head. It would otherwise describe the old code with the new state.
- **A shadow's readers store no cuts.** A reader finds others' seals only when its own append lands behind them, so it would be the live job's rival at every batch.

## The pause

`benchmarks/promote pause`: 1.3 million cards of 1,600 bytes, 5,000 payments a second, three one-core workers and all other nodes on 4 cores of a shared machine. The words are small, so the checkpoint has
about an eighth of that size. Random words would slow the first row, and hardly the second.

| | worst row | late batches |
| --- | --- | --- |
| the live job loads the checkpoint | 3,123 ms | 29 |
| it takes the shadow's lanes in memory | 773 and 848 ms | 5 and 5 |

One run and two, with 2.3 GB of state in both jobs together. Of the 773 ms, 60 ms went to the fence and the shadow's last batches, 250 to its stop with a checkpoint, and 200 to the write and the new attempt.
A lane is taken as in [an upgrade without a pause](live-upgrades.md). One that still borrows chunks is not, nor any of a job with a broadcast table. Their key groups are loaded.

## With kills

`benchmarks/promote faults`, from Kafka to Kafka, with twelve nodes on 4 cores. No checked run had a payment that was unanswered, answered twice or answered wrongly.

| payments | promotions | killed |
| --- | --- | --- |
| not checked | 6 of 8 | The run was ended for lack of time. |
| 818,418 | 5 | Workers, coordinators and metastore members, mostly before the pause. |
| 719,583 | 4 | Coordinators, a broker and metastore members, mostly after it. The script had taken the metastore's leader for the leading coordinator. |
| 425,926 | 3 of 4 | The leader, within each pause. The run was ended for lack of time, and checked with the script's own function. |

## Wrong guesses

- **That trailing the commits is enough not to disturb the live job.** With twelve JVMs on 4 cores, a shadow that read history flat out made the live job leave workers out. Now it reads in bursts,
  and rests while the live job is late. The gain was not measured on real processes. The price was: where the live job is often late, submit to pause took 50 to 110 s, against about 50 s before. A limit in the workers' loops would act sooner, but each worker's rest would look like a delay to its peers.
- **That the simulator's check of both sides had found a missing fallback in the choice of the next side.** That choice was changed, which is right for a doubted state, and the same 5 of 400 storms failed.
  The check read the live job's head alone. It had passed in the others only by counting states from before the promotion.
- **That a carry is a watermark and nothing else.** It ends in a count of the watermark's drops. That also showed [a bug of ordinary upgrades](../bugs/R5-trial-of-a-later-watermark.md).

## Not built

- With an archive, the live job waits for the upload of the whole state. The shadow's base could be uploaded beforehand.
- The shadow's chunks are on one side only. Rows between the promotion and the live job's first own checkpoints cannot be made again if one loss takes all copies of both those rows and a chunk.
- A shadow's history runs with the values at its submit, and not with those that the live job had then.
