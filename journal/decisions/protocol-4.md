# The formats and the protocol after 721f7938

**The problem.** Six pieces of work change what nodes send and store: the fixes of K1 to K16, publishing as a stage, fused batches, state on disk, the gateway and the archive. Several touch the same
manifest, rows and checkpoint. Each version that is released must be read for ever, so each format gets one new version for all six. Until the next release that version may still grow.

This file is the plan that they share. A part that is built has its own file with the numbers, and the manual then has its format. Nothing below was measured unless it says so.

## Protocol 4 refuses version 3

| option | why, or why not |
| --- | --- |
| Run beside 721f7938, and switch once its last node has gone | Every node would keep two placements, two publishers and two kinds of receipt: two engines. K1 and K2 would stay open while one old node lives. |
| Read each new format now, and write it a release later | The fixes would wait a release. |
| **Refuse its nodes by name, and stop the cluster once** | An old node looks for blocks on other holders, sorts a batch's rows otherwise, and cannot compute by `Semantics.V4`. |

It is the second such step in a row, which is a real cost to operators (P55). What is stored opens, also in mid-job.

## One new semantics

`V4` holds every change of a result: the order of a sink's rows, what an exception does, the watermark after a pause, a join's rejects, and what overlapping batches will need. A batch's manifest names its revision, and the revision its semantics.
So no format needs a flag for "the old way", and a replay, a remake and a refill all ask the same question.

## The versions

| format | version | for the fixes | still to come in that version |
| --- | --- | --- | --- |
| job record, code archive | 4 | semantics V4; skipped records | the archive's address, and how far it has the record's changes; tokens are the cluster's, and get an entry of their own |
| rows | 2 | each row's place |  a mark between sections, with the batch |
| log segment | 4 | | blocks that the batches of a stretch share; a job's [own counters](own-counters.md) |
| log head | 4 | | the counters' sums; a checkpoint's runs; the archive's floor |
| checkpoint index | 3 | | runs with their key ranges, which several checkpoints name |
| chunk of state | 2 | | sorted, with an index of its pages; a list's elements beside each other |
| export | 3 | | the same runs, so that the archive is an export that grows |

A block's name does not change.

## Rows: one order, and sections

A sink's log has a batch's rows in the order in which a keyed step after the output would see them. That is the only order that a lane gets for free when rows are shuffled to it, and today's publisher can sort by it.
The rivals were a number for each key, which needs state, and the order within a worker's block, which depends on placement.

A block of the store is a run of row blocks today. It becomes a run of *sections*, each of one batch. A reader takes the sections that it wants and skips the others by their length.
That one mark serves two users: a stretch's shared block, and a gateway that wants a few rows.

## Publishing as a stage

[It is built](publishing-stage.md), beside the blocks and not before them. So it stores nothing new: sections travel in messages, and a manifest has no list of logs.

## Fused batches

[They are built](fused-batches.md) otherwise than this plan has it, and store nothing new. The watermark had [six feedbacks](running-ahead.md), not three.

[It is built](fused-batches.md) otherwise, and changes no stored format. This was the plan.

A *stretch* is some consecutive batches that share their shuffles, their block and their commit. Replays have had that from the start (`StretchRun`), so live batches should take that code and `BatchRun` should go: a batch alone is a stretch of one.

| question | answer | rejected |
| --- | --- | --- |
| Who picks the ends? | The committer, with the window's limit, which no worker has passed. So all agree without a round. | Each worker by its own clock, which needs a vote. The coordinator, whose cost may not grow with the batches. |
| What ends one? | A checkpoint's batch, a change of revision or parameter, and a bound on bytes. | |
| What is in the log? | A manifest for each batch, with its own cuts and digests, as today. The segment stores the shared list of blocks once, and cuts as differences. | One manifest for the stretch. `read --batches`, twins and replays would then depend on timing. |
| How is the block named? | By the last batch, so that retention keeps it for all of them. | By the first, which needs a second floor. |
| Twins with other ends? | A manifest takes only its own batch's sections, so a twin may commit the rest of a stretch. A block has lost only if all its batches have. | Making twins agree, which ties them together. |

**Under a watermark** ([built](running-ahead.md)), the next batch used to wait for the carry. The watermark is a function of stage 0, and its partial is a monoid. So stage 0 can run for a whole stretch, a vector of partials can ride on the first shuffle, and each worker can work out
every carry. Three things feed the carry back into stage 0, and must change under V4 before it is released: a partition's test of plausible times, the watermark that begins only when something is due, and windows that judge lateness before the shuffle.
The rival gives batch b the watermark of batch b - k. It needs no second pass, but makes every window k batches late.

## Lag

A job's lag is the time since its oldest uncommitted batch closed. It follows from the log's head and the cluster's clock, so it needs no format, and no restart or new leader resets it.

## State and the archive

[State on disk](state-on-disk.md) says how much of this is built.

A checkpoint becomes a list of immutable runs for each key group, and later checkpoints name the same runs. Two things must then change together. Trim marks say "all before batch N", and must name the runs that stay. And a run that both sides name
must lie on both sides' holders, or K1 comes back. The archive copies those runs, the lineage's pages and the record, in the export's layout.

## Messages

Tags stay. Receipts and news get ranges of batches, and a frame gets one packed body for its next hop. None of that is stored.
