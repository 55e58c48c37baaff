# The formats and the protocol after 2b5a7ad3

**The problem.** Pairs, dry runs, a gate in the brokers and the promotion of a shadow all change what nodes send or store, and are built side by side. Each format may rise only once, and a cluster of 2b5a7ad3
must upgrade one node at a time. So this entry fixes their shares before the work splits. It is a design, mended after an independent review: nothing here is measured.

The rules of [version 5](protocol-5.md) stand. The protocol is version 6, and its new facts are made only at the roster's level 6. Each format gets one new version, which may grow until the release.

## Two wires during the upgrade

Frames by range cannot meet frames by vote in one attempt. Yet workers of both releases share attempts during an upgrade.

| option | why, or why not |
| --- | --- |
| **Both exchanges, chosen by the attempt's start** | Chosen. `Exchange` and `Shuffle.exchange` are frozen behind the station's interface, about 200 lines, and go once `OLDEST` is 6. Receipts and the window are shared, and below level 6 the news keeps its counter. |
| Jobs run only on the workers of one release, and move when most are upgraded | Half a cluster must carry the job, and its state moves twice. |
| One shuffle, with the old one as its strictest setting | The first choice, and wrong. An old frame has buffers beyond its `through` that are never sent again, and the vote needs frames that a mark would ignore. |

`AttemptStart` says which it is. When the level rises, each job gets one new attempt, which its own upgrade to V6 needs anyway. A leader of this release ends a second twin as it takes over, and the status says that the job is not protected until the last node is upgraded.
A worker of this release refuses the start of a second twin from an older leader, and ends no first one.

## Shares of the formats

As built, pairs store no list of members, and add only `basis` to the head. [Their entry](pairs-control.md) says why.

| format | version | for pairs ([invariants](pairs.md)) | for the gate | for shadows and backtests |
| --- | --- | --- | --- | --- |
| job record, code archive | 6 | `twin` is read and never written | | `shadowOf` with `joinsAt`, `seeds`; a revision's `promotedAfter` and `clockShift` |
| members, a new entry | 1 | the fence, and the seats of each place's members | | |
| log head | 5 | `limit`, `order`, `basis` | | `incoming`; a checkpoint's `isFirst`, with its carry: nothing is replayed across it |
| log segment | stays 4 | `Owners` names places where it named seats | | |
| a block's index | | the bits 01, 15 bits of the place, and 15 of the seat, which readers and gatherers need. An index that begins with 00 is a seat, which was its own place. | | |
| export | 5 | | | a finished job's; the revision's two components; a first checkpoint's carry |
| a sink's plan | 4 | | `gated` | |
| a record batch in Kafka | | | 6 spare bits of its attributes | |
| Kafka's metadata | | | released (topic id, producer id) | |

| tags | for |
| --- | --- |
| 500 to 599 | fixes; some are taken |
| the free ones below 64, then 600 to 649 | pairs |
| 650 to 669 | dry runs |
| 670 to 689 | publishers and the gate |
| 690 to 719 | shadows, promotion and trials |

There is one new `Semantics`, V6. Splits of hot keys change no result, so they need none. A manifest's `splitKeys` still says which rows helpers made.

## One executor

An attempt's start names its *input* and its *outcome*.

| use | input | outcome |
| --- | --- | --- |
| live batches | live | commit |
| a rebuild; a member that follows | recorded: cuts and kept buffers, or a partner's ring | compare |
| lost output | recorded | compare, and store substitutes |
| a dry run before the clock, or of a worker that joins | live and unsealed, or recorded | none |
| the trial of an upgrade or a value | recorded, with other code or parameters | count the rows that differ |
| a shadow | recorded: the live job's manifests | commit, to its own log |

A dry run has lanes of its own and a fence that the job's record never names, so no write of it can succeed. It stores no cut and no block. It needs no stored format.
It may read only what a source offers: the synthetic log stands for an outside log, and has nothing before its time.

## The gate

A leader serves consumers only up to the point that is open. The question for the formats is where an opening is stored, since a new leader, a restart and a job that has ended must find it.

| option | why, or why not |
| --- | --- |
| A file on each broker | An old or empty disk needs a new way to catch up, and a stop must wait for each copy. |
| A control record | It takes an offset, and some clients stumble over unknown ones. |
| Leaders read `TOPIC._batches` | Each partition then depends on another's leader. |
| **In the rows' own record batches** | Chosen. It is replicated, checksummed and truncated with them. |

- Bits 10 to 15 of a record batch's attributes are a number h. If it is 0, all of this producer's rows up to the batch's end are open. Otherwise all are open but the last 2^(h-1) rows, at most.
  It counts rows, and not record batches, since two publishers of a partition may pack them differently. Too large a number only closes more.
- Kafka 4.4's `LogValidator` zeroes those bits when it recompresses, stamps or mends a batch, as the review found by running it. So a broker reads h first, and restores it and the checksum afterwards.
- A record batch never spans two batches. Cleaning and retention stop at the open point, and neither followers nor share fetches serve a held row.
- The publisher's openings, by topic id and 64-bit offset since sequences wrap, are in a leader's memory alone. They only rise, and are repeated.
- **A row is held only if its publisher has a later committed row for that partition.** The last rows go unmarked, in their turn. So a sink that has all committed batches holds nothing, and no opening has to be stored. That costs a round for each partition that falls silent in a backlog.
- A job that is cancelled or has failed goes on publishing until nothing is held. A restored job has the same producer id. Held rows outrun `TOPIC._batches`, so it takes no change, and opens nothing, until it has made them again and compared them with the log's.
- `delete` with consent to drop batches, or a command where the job is lost, stores the producer as released in Kafka's metadata. An opening in memory would close again with the next leader.
- Only the holder's own rows open anything. Another producer's rows wait behind held ones. A topic that two jobs share has no gate.
- A partition is gated once every assigned replica has answered that it knows the gate, also one that was down. The plan's `gated` lists those that did at the opening. Only the sink's own audits and Takt's source pass it ([as built](gate-publishing.md)).

Copies that sit out need no format: the in-sync set and the order of replicas are Kafka's own metadata.

## Promotion

[What was built](shadows.md) differs from this section, and needs only the job record's `shadowOf` and `promotions`.

A shadow runs a batch only once the live job has committed it, with that manifest's cuts and parameters. So it cannot delay the live job.
History has no manifests, so before the batch `joinsAt` it cuts for itself, and ends exactly at that manifest's positions. It holds the input but not the live log, and fails if that overtakes it.
State keeps times as batches since batch 0, and history can begin before the live job did. So a shadow has its own numbers, and a revision's `clockShift` is added to a batch's number wherever state reads the clock. Rows and users' functions see the live job's numbers.

1. The shadow's checkpoint is copied into the live job's blocks, on both sides, while both run. The head's `incoming` reserves a fence and layer numbers for it, so that it is neither trimmed nor confused with the live job's. That orders no checkpoint meanwhile, and abandons the promotion if it needs one.
2. The live job is fenced after some batch s. The shadow runs through s, and its last layer is copied. An archive gets only the packs.
3. **One write** of the metastore stores the record with the new revision, and the head with that checkpoint. Before it, any failure resumes the old code. After it, the shadow is not needed, and workers discard their state.
4. With an archive, the job runs no batch until its sinks have all rows through s, the description is written, and the change is noted in the topic of cuts.

Both jobs need the same key groups and interval. A promotion is refused while their watermarks at s differ, since windows between them would fire twice or never. The checkpoint has the shadow's carry, and later revisions inherit `clockShift`.

The job keeps its id, so its sinks, keys, tokens and archive are untouched. No replay of the old revision's state gives the new state, so a fallback or a recomputation never crosses a promotion.
Output from before it is recomputed from the older checkpoints, which stay for the retention. A rollback is an ordinary upgrade to the old code, with the same `--drop`.

A seed is a bounded source that runs before batch 0, in batches of the live interval. The job then starts from its checkpoint as from an export, with a `clockShift`, and its record no longer needs the source.
