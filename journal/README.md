# The journal

Why Takt is as it is: each decision with the options that lost, each bug with its cause, and the measurements. An entry tells
how things stood when it was written, in the words and with the folders of that time. [The manual](../docs/README.md) has today's product.

| older entries say | today |
| --- | --- |
| heir, forebear | restored job, original job |
| deed | ownership record |
| stretch | batch range |
| parcel, sheet, crate | shuffle buffer, buffer segment, envelope |
| cohort | checkpoint shard |
| remake | recompute |

## The decisions that shape Takt

| entry | what was decided |
| --- | --- |
| [The size of a group](decisions/group-size.md) | The coordinator plans many batches at once, and nothing for each. |
| [The commit path](decisions/commit-path.md) | One conditional write makes a batch visible. |
| [Shuffle routing](decisions/shuffle-routing.md) | Workers shuffle over a grid, so each sends few frames. |
| [Recovery](decisions/recovery.md) | One procedure rebuilds lost key groups from a checkpoint and lineage. |
| [Pairs](decisions/pairs.md) | Two workers hold each place, so that no batch waits for one machine. |
| [Fused batches](decisions/fused-batches.md) | A job that is behind pays for messages and fsyncs once for many batches. |
| [The block store](decisions/block-store.md) | Output and checkpoints are immutable blocks on the workers. |
| [The metastore](decisions/metastore.md) | The few decisions that all must agree on are in ZooKeeper. |
| [Cutting a Kafka topic into batches](decisions/kafka-cuts.md) | Where each batch ends in a topic is stored, and is part of the job's input. |
| [Publishing without transactions](decisions/kafka-appends.md) | The sink is exactly once by sequences, without transactions. |

## Other decisions

- [A chart that is checked without a kubelet](decisions/kubernetes.md)
- [A decision in one call](decisions/decide.md)
- [A job outlives its cluster](decisions/archive.md)
- [A job's own counters](decisions/own-counters.md)
- [A job's workers, by need and room](decisions/need-and-room.md)
- [A key's elements in one piece](decisions/elements-together.md)
- [A key's state as of the last commit](decisions/key-state.md)
- [A new owner that starts before it has loaded all](decisions/borrowed-state.md)
- [A worker's memory and JVM flags](decisions/worker-memory.md)
- [Brokers that come back with an old or empty disk](decisions/kafka-brokers.md)
- [Checkpoints on a budget](decisions/checkpoint-budget.md)
- [Checkpoints that follow the changes](decisions/checkpoint-pieces.md)
- [Clients' certificates](decisions/client-certificates.md)
- [Clients' certificates](decisions/client-certificates.md)
- [Decoding records](decisions/decoding.md)
- [Encoding a sink's rows ahead of their commit](decisions/encoding-ahead.md)
- [Export, import and replay](decisions/export-and-replay.md)
- [Failures in users' code](decisions/user-code-failures.md)
- [Fetching ahead for windows and timers](decisions/fetching-what-is-due.md)
- [Full disks](decisions/full-disks.md)
- [Holding producers back](decisions/backpressure.md)
- [Hot keys](decisions/hot-keys.md)
- [How links name their ends](decisions/link-names.md)
- [JSON on the way from Kafka to Kafka](decisions/json-path.md)
- [Keys, headers and tombstones](decisions/keys-and-headers.md)
- [Large parameters](decisions/file-parameters.md)
- [Leaders sync beside their followers](decisions/leaders-sync-beside-followers.md)
- [Less code at the edges](decisions/less-code.md)
- [Lists, maps and overlapping windows](decisions/lists-and-panes.md)
- [Making lost blocks again](decisions/lost-copies.md)
- [Messages that outlast a release](decisions/rolling-upgrades.md)
- [Named rules, `migrations`, and real data of every release](decisions/migrations.md)
- [One attempt that recovers sooner](decisions/quicker-recovery.md)
- [One measure of lag (O2)](decisions/lag.md)
- [One table of remedies](decisions/one-table-of-remedies.md)
- [Order by partition](decisions/order-by-partition.md)
- [Publishing behind the gate](decisions/gate-publishing.md)
- [Pairs or twins](decisions/pairs-or-twins.md)
- [Pairs: a review of what was built](decisions/pairs-review.md)
- [A calm batch among hundreds of pairs: messages, lulls and clocks](decisions/calm-path.md)
- [Pairs under faults: what repair may cost, and which machines hold a place](decisions/pairs-under-faults.md)
- [A lost pair in ten seconds](decisions/a-lost-pair.md)
- [Slow members that are left alone, and a bound on repair](decisions/slow-lone-members.md)
- [Pairs: layouts, members, commits and checkpoints](decisions/pairs-control.md)
- [Passwords, ranges and new columns](decisions/logins.md)
- [Planned changes without a late batch](decisions/planned-changes.md)
- [Publishers: faults, places, twins and large batches](decisions/publishers-under-faults.md)
- [Publishing on columns](decisions/publishing-on-columns.md)
- [Readers that share a job's rows](decisions/readers-that-share.md)
- [Reading input without silent mistakes](decisions/reading-input.md)
- [Reading output](decisions/reading-output.md)
- [Twins](decisions/twins.md) and [their repair](decisions/twin-repair.md), both replaced by pairs
- [Rows ahead of their commit](decisions/rows-ahead.md)
- [Saying why a job stands still](decisions/standstills.md)
- [Several sources and sinks](decisions/several-sources.md)
- [Six folders, and the field's words](decisions/folders-and-words.md)
- [Slow copies sit out](decisions/slow-copies-sit-out.md)
- [Small parcels](decisions/small-parcels.md)
- [Stage 0 without the watermark](decisions/running-ahead.md)
- [Backtests, seeds and sparse history](decisions/sparse-backtests.md)
- [Parquet as a sink and a source](decisions/parquet.md)
- [Starting nodes](decisions/start-up.md)
- [State layout](decisions/state-layout.md)
- [State on disk](decisions/state-on-disk.md)
- [The cost of a record, a third time](decisions/record-cost.md)
- [What 4 million a second through Kafka changed](decisions/kafka-at-4-million.md)
- [The formats and the protocol after 2b5a7ad3](decisions/protocol-6.md)
- [The formats and the protocol after c9991584](decisions/protocol-5.md)
- [The gate in the brokers](decisions/gate-in-the-brokers.md)
- [The JVM on 600 one-core machines](decisions/one-core-workers.md)
- [The per-record path](decisions/record-path.md)
- [The real network](decisions/network.md)
- [The rounds from a Kafka record to its commit](decisions/kafka-rounds.md)
- [The simulator, and what it found](decisions/simulator.md)
- [The synthetic log](decisions/synthetic-log.md)
- [The time of one iteration](decisions/iteration-latency.md)
- [Tokens with less power than the secret](decisions/tokens.md)
- [Upgrades without a pause](decisions/live-upgrades.md)
- [Shadows and their promotion](decisions/shadows.md)
- [Warming up](decisions/warm-up.md)
- [A warm start with no input to read ahead](decisions/warm-start.md)
- [Compiling on one core](decisions/compiling-on-one-core.md)
- [A job's start among many workers of one machine](decisions/a-crowded-start.md)
- [A dry run before the clock](decisions/dry-run.md)
- [When a job gives up its second copy](decisions/protection.md)
- [Trying a change on all stages](decisions/trials.md)
- [Watermarks, timers and windows](decisions/watermarks.md)
- [What we assume of ZooKeeper, Kafka and Netty](decisions/libraries.md)
- [Which known issues are assumptions](decisions/assumptions.md)
- [Which known losses and wrong answers are no bugs](decisions/R5-what-is-no-bug.md)

## Decisions that were replaced, wholly or in part

- [Publishing to Kafka](decisions/kafka-publishing.md). Replaced by [conditional appends](decisions/kafka-appends.md).
- [How many workers compute a job](decisions/spread.md). Its rules for a crowded machine were replaced by [need and room](decisions/need-and-room.md).
- [One home for each idea](decisions/special-cases.md). Its `EmptyBatches` was replaced by [fused batches](decisions/fused-batches.md).
- [Publishing as a stage](decisions/publishing-stage.md). Its handling of rows was replaced by [columns](decisions/publishing-on-columns.md).
- [Idempotency keys](decisions/ingest-keys.md). Its claim for each request was replaced by [shared claims](decisions/decide.md).
- [Why protocol version 3 refuses version 2](decisions/protocol-3.md). Replaced by later versions.
- [The formats and the protocol after 721f7938](decisions/protocol-4.md). Replaced by later versions.

## Measurements and independent tests

- [A newcomer's reading of a batch with pairs, and of a restore](measurements/R5-a-newcomers-reading.md)
- [The upgrade from 2b5a7ad3, one node at a time](measurements/upgrade-from-2b5a7ad3.md)
- [A soak of two hours](measurements/soak.md)
- [A hundred one-core machines](measurements/hundred-machines.md)
- [Calls, messages, counters, state and tokens, tested from outside](measurements/decide-tested-from-outside.md)
- [Crowds and large jars at the HTTP API](measurements/http-load.md)
- [Early cuts, early decoding and rehearsals on real nodes](measurements/kafka-rounds-tested.md)
- [Every operator's cost](measurements/operators.md)
- [The figures of 0.6.0 on one machine](measurements/figures-of-0.6.0.md)
- [Figures of earlier commits](measurements/earlier-figures.md)
- [Hundreds of one-core machines](measurements/hundreds-of-machines.md)
- [The remedies, on 170 machines](measurements/pairs-on-170-machines.md)
- [Twins and pairs on 248 one-core machines](measurements/pairs-on-248-machines.md)
- [Kafka to Kafka on 57 machines](measurements/kafka-on-57-machines.md)
- [Kafka to Kafka on two sizes of cluster](measurements/kafka-on-two-sizes.md)
- [Independent tests of e28e0a83 and later: what held, and leads](measurements/R4-independent-tests-2.md)
- [Independent tests of the fixes for wrong answers in 05f44354](measurements/R5-independent-tests-2.md)
- [Independent tests of pairs as the default](measurements/R5-independent-tests-3.md)
- [Independent tests of split keys, spares and the dry run](measurements/R5-independent-tests-4.md)
- [Independent tests of shadows, promotion and Parquet](measurements/R5-independent-tests-of-promotion.md)
- [Kafka to Kafka at 4 million a second](measurements/kafka-at-full-rate.md)
- [Latency against durability, recovery and throughput](measurements/latency-trade-offs.md)
- [Measuring on one machine](measurements/one-machine-figures.md)
- [Testing repaired twins and borrowed state](measurements/testing-repairs.md)
- [The archive, tried as an operator](measurements/archive-trials.md)
- [The independent tests of 302f286a](measurements/R4-independent-tests-4.md)
- [The independent tests of 90a5ac5d, and of the fixes after it](measurements/R4-independent-tests-3.md)
- [The outside check of gateways and archives](measurements/outside-check-of-the-gateway.md)
- [The outside check with everything together](measurements/outside-check-together.md)
- [The outside check's last runs before ef2796fd](measurements/outside-check-at-ef2796fd.md)
- [The independent tests of the fixes after 2b5a7ad3](measurements/R5-independent-tests.md)
- [The independent tests of the gate](measurements/R5-independent-tests-of-the-gate.md)
- [The independent tests of pairs](measurements/R5-independent-tests-of-pairs.md)
- [The outside check](measurements/outside-check.md)
- [The time of the build](measurements/build-time.md)
- [Three independent tests of c9991584: what held, and leads](measurements/R4-independent-tests.md)
- [Two tests were eased in commits about other things](measurements/R4-two-eased-tests.md)
- [What a round of replication costs the brokers](measurements/broker-rounds.md)
- [What a worker costs a batch](measurements/fixed-cost.md)
- [What bounds a large worker from Kafka to Kafka](measurements/large-workers.md)
- [What makes a large cluster's batches late](measurements/starved-machines.md)
- [What the fixes after c9991584 cost](measurements/R4-costs.md)
- [What the fixes cost a batch](measurements/cost-of-the-fixes.md)
- [What the redesigns after 721f7938 added and deleted](measurements/size-of-the-redesigns.md)
- [What the way in from Kafka costs](measurements/way-in.md)
- [What work costs in the simulator](measurements/simulator-costs.md)
- [Where the time goes on 600 machines](measurements/where-the-time-goes.md)
- [A review of the speed-ups](measurements/R5-review-of-the-speed-ups.md)
- [A review of the last changes before 0.6.0](measurements/R6-review-of-the-last-changes.md)

## Bugs

[The list of bugs](bugs.md) has a row for each, with its file in `bugs/`, its tests and its state.
