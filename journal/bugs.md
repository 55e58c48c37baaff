# Bugs found in ef2796fd and in its fixes

L is lost data, W a wrong answer, C a crash or hang, and G a guard. E and P are [promises and their exceptions](../checker/PROMISES.md), and N was found while fixing these.
A fault that a fix brought in, or another way into a known one, is in that bug's file. What is open or impossible has a test marked `@KnownBug` with its id, unless its row says otherwise. An assumption has one that passes.
Where [the last table](#what-c9991584-had-admitted) has an id, its state there is the present one.

| id | bug | file | tests | state |
| --- | --- | --- | --- | --- |
| L1 | a wrong or empty metastore erased every block | [cluster identity](bugs/L1-cluster-identity.md) | `IdentityTest`, `ForeignFolderTest`, `NodeFolderTest` | fixed; a very young copy is [an assumption](decisions/assumptions.md), and an old release's emptied folder is impossible |
| L2 | a first release deleted unread input | [first release](bugs/L2-first-release.md) | `HoldsAndGroupsTest` | fixed |
| L3 | ingest lost rows after an open quote | [open quote](bugs/L3-open-quote.md) | `BodiesTest` | fixed |
| L4 | ingest dropped or swapped columns after an upgrade | [ingest after upgrade](bugs/L4-ingest-after-upgrade.md) | `IngestUpgradesTest`, `InputFieldsTest` | fixed |
| L5 | a late write replaced a job's namesake | [reused name](bugs/L5-reused-name.md) | `IdentityTest` | fixed |
| L6 | both checkpoints lay on one side | [one side](bugs/L6-one-side.md) | `OneSideTest` | fixed |
| L7 | a torn record counted as an empty member | [torn log](bugs/L7-torn-log.md) | `DataFolderTest`, `FloorTest`, `LastWritesTest` | fixed |
| L8 | one wrong clock became the cluster's | [wrong clock](bugs/L8-wrong-clock.md) | `WrongClockTest`, `WrongHostClockTest`, `CorrectedClockTest`, `ClockJumpsTest` | fixed |
| L9 | `retire` ended too early, or hung | [retire](bugs/L9-retire.md) | `RetireTest` | fixed |
| L10 | brokers lost topics | [brokers lose topics](bugs/L10-brokers-lose-topics.md) | `LostMetadataTest`, `ClusterIdChoiceTest` | fixed |
| L11 | a new secret stopped the brokers | [new secret stops brokers](bugs/L11-new-secret-stops-brokers.md) | `ClusterIdChoiceTest` | fixed |
| L12 | the sink missed lost rows | [inherited rows](bugs/L12-inherited-rows.md), [lost sink rows](bugs/L12-lost-sink-rows.md) | `SinkTipsTest`, `SinkLossTest`, `SinkOnFailingBrokersTest`, `EarlierJobsTest` | fixed; exports of earlier releases are [refused until that is accepted](bugs/K11-unchecked-sinks.md) |
| L13 | offsets were trusted for content | [ingest into new topic](bugs/L13-ingest-into-new-topic.md), [other records at known offsets](bugs/L13-other-records-at-known-offsets.md) | `OtherRecordsTest`, `ExportsTest`, `AppenderTest` | fixed |
| L14 | `delete` erased a shared group | [shared group](bugs/L14-shared-group.md) | `HoldsAndGroupsTest` | fixed |
| L15 | a cut read looked whole in HTTP/1.0 | [http10 cut read](bugs/L15-http10-cut-read.md) | `GuardsTest` | fixed |
| L16 | rows of "What is survived" were false | [what is survived](bugs/L16-what-is-survived.md) | `StoreLimitsTest`, `TwoHostsTest` | fixed, at the price of N1 |
| W1 | merges were out of order | [merges out of order](bugs/W1-merges-out-of-order.md) | `MergeOrderTest`, `RandomJobsTest` | fixed |
| W2 | emitted records were reordered | [emitted order](bugs/W2-emitted-order.md) | `EmittedOrderTest`, `RandomJobsTest` | fixed |
| W3 | an export scored the past with later code | [export after upgrade](bugs/W3-export-after-upgrade.md) | `HeirsTest`, `ExportsTest` | fixed |
| W4 | a dropped state came back | [dropped state returns](bugs/W4-dropped-state-returns.md) | `CommandsTest`, `UnknownDropsTest` | fixed |
| W5 | jobs from exports repeated rows or swapped topics | [same sink by name](bugs/W5-same-sink-by-name.md), [sink topics and rivals](bugs/W5-sink-topics-and-rivals.md) | `SinkAcrossRevisionsTest`, `SinkSuccessionTest` | fixed, [also across clusters](bugs/K10-a-sink-stores-its-writer.md) |
| W6 | shards broke batch order | [order across shards](bugs/W6-order-across-shards.md) | `OwnSinkTest` | fixed |
| W7 | a cut-off broker led | [cut off broker leads](bugs/W7-cut-off-broker-leads.md), [quiet leader](bugs/W7-quiet-leader.md) | `CutOffTest`, `PartitionEndsTest` | fixed |
| W8 | passing faults became rejects | [faults as rejects](bugs/W8-faults-as-rejects.md) | `PassingFaultsTest`, `BrokenWindowsTest`, `PoisonTest` | fixed, the rest by [K5](bugs/K5-outages-became-rejects.md) |
| W9 | lags were ignored, and wrong times made all late | [watermarks](bugs/W9-watermarks.md) | `OwnLagAndIdleTimeTest`, `WrongTimesInOldDataTest` | fixed; times that look true are [an assumption](decisions/assumptions.md) |
| W10 | jobs on one topic differed | [jobs on one topic](bugs/W10-jobs-on-one-topic.md) | `AgreementTest` | fixed |
| W11 | a change was not made exactly once | [changes made once](bugs/W11-changes-made-once.md) | `CommandsTest` | fixed |
| W12 | a lagging registry, and keys aged by wrong clocks | [registry and key clocks](bugs/W12-registry-and-key-clocks.md) | `MisfitsTest`, `AppenderTest`, `ClaimsTest` | fixed |
| W13 | input was changed in silence | [input changed in silence](bugs/W13-input-changed-in-silence.md) | `MisfitsTest`, `FilesTest`, `ChangedFilesTest`, `TimeUnitsTest` | fixed; the rest is [an assumption](decisions/assumptions.md) |
| W14 | joins, sums, maps and the test kit | [joins sums maps and the test kit](bugs/W14-joins-sums-maps-and-the-test-kit.md) | `OneEntryForManyTest`, `LargeSumsTest`, `SmallPromisesTest` | fixed |
| W15 | a repeat without a key is scored twice | [resend without key](bugs/W15-resend-without-key.md) | `KafkaJobsTest` | fixed, the request is refused (K7) |
| W16 | a fault moves records to other batches | [faults move records](bugs/W16-faults-move-records.md) | `FormerLeadersTest`, `PausedLeaderTest`, `AgreementTest` | fixed by [K6](bugs/K6-the-brokers-clock.md) where the brokers stamp the records; elsewhere the rest is an assumption, and the waits stay |
| C1 | an expiring list ended every worker | [expiring list](bugs/C1-expiring-list.md) | `ExpiringListTest` | fixed |
| C2 | an oversized record ended every coordinator | [oversized record](bugs/C2-oversized-record.md) | `ContainmentTest` | fixed |
| C3 | a job's code stopped the cluster | [error from a sink](bugs/C3-error-from-a-sink.md), [job ends nodes](bugs/C3-job-ends-nodes.md), [ends without a trace](bugs/C3-ends-without-a-trace.md) | `ContainmentTest`, `UnrulyCodeTest`, `OwnSinkTest`, `UntracedEndsTest` | fixed; a failure at the first end without a trace is impossible; such a job may first end every worker, and ends that are tied to no record are open |
| C4 | large batches ended every worker | [large batches at the sink](bugs/C4-large-batches-at-the-sink.md), [rows over a block](bugs/C4-rows-over-a-block.md) | `StoreLimitsTest`, `LargePublishingTest` | fixed |
| C5 | the Kafka reader's memory had no bound | [reader memory](bugs/C5-reader-memory.md) | `ReaderMemoryTest`, `OversizeValueTest`, `CrowdedReaderTest` | fixed |
| C6 | ordinary Kafka stalled a job | [ordinary kafka at the sink](bugs/C6-ordinary-kafka-at-the-sink.md), [ordinary kafka at the source](bugs/C6-ordinary-kafka-at-the-source.md) | `OrdinaryKafkaTest`, `SinkLimitsTest` | fixed; a row that no compression fits is [an assumption](decisions/assumptions.md) |
| C7 | a deleted foreign record stopped the sink | [deleted before checked](bugs/C7-deleted-before-checked.md) | `SinkTipsTest`, `SinkLossTest` | fixed |
| C8 | a broker never started again | [broker never starts](bugs/C8-broker-never-starts.md) | `LeftoversTest` | fixed |
| C9 | a jar's `LogSink` never worked | [log sink from a jar](bugs/C9-log-sink-from-a-jar.md) | `OwnSinkTest` | partly fixed; the README has the rest, which has no test |
| C10 | dead ends in releases | [dead ends in releases](bugs/C10-dead-ends-in-releases.md) | `CommandsTest`, `SinkAcrossRevisionsTest` | fixed |
| C11 | a leader out of reach stalled the sink | [leader out of reach](bugs/C11-leader-out-of-reach.md) | `SinkOnFailingBrokersTest`, `PublishingTest`, `TunnelsTest` | fixed |
| C12 | remakes starved or crawled | [remakes wait](bugs/C12-remakes-wait.md) | `StoreLimitsTest`, `LostCheckpointTest` | fixed |
| C13 | other clocks stalled cuts and writes | [clocks and cuts](bugs/C13-clocks-and-cuts.md) | `AgreementTest`, `SinkLimitsTest`, `ClockCheckTest` | fixed; a lone fast job on a quiet topic is open only with producers' timestamps ([K6](bugs/K6-the-brokers-clock.md)) |
| C14 | many sessions, a split scan and long decimals | [avro decimal](bugs/C14-avro-decimal.md), [sessions and the split scan](bugs/C14-sessions-and-the-split-scan.md) | `OneEntryForManyTest`, `SmallPromisesTest`, `MisfitsTest` | fixed |
| C15 | the metastore ended for good | [large tail](bugs/C15-large-tail.md), [many jobs and workers](bugs/C15-many-jobs-and-workers.md) | `StoreLimitsTest`, `FullMetastoreTest` | fixed |
| C16 | a reader hung on remade output | [remade size](bugs/C16-remade-size.md) | `RemadeBlocksTest` | fixed |
| C17 | a replay got another batch's parameters | [step race](bugs/C17-step-race.md) | `StepRaceTest` | fixed |
| C18 | a job conflicted with its own cuts | [own cut](bugs/C18-own-cut.md) | `EarlyCutTest` | fixed |
| C19 | waits, holds and old jars | [hold outlives delete](bugs/C19-hold-outlives-delete.md), [waits and old jars](bugs/C19-waits-and-old-jars.md), [stall of 29 s](bugs/C19-stall-of-29-seconds.md) | `UnrulyCodeTest`, `HoldsAndGroupsTest`, `LargeJarTest`, `SlowConnectionsTest` | partly fixed; Kafka's own consumer can stall alike, and the manual names the setting against that |
| G1 | idle connections shut others out | [idle connections to brokers](bugs/G1-idle-connections-to-brokers.md), [silent connections to a member](bugs/G1-silent-connections-to-a-member.md), [unfinished http requests](bugs/G1-unfinished-http-requests.md) | `HealthPortTest`, `SilentConnectionsTest`, `LobbyTest` | fixed |
| G2 | other users read brokers' records | [brokers open to other users](bugs/G2-brokers-open-to-other-users.md) | `OtherUsersTest`, `LoopbackPeersTest`, `KafkaAddressTest` | fixed |
| G3 | health checks and `status` lied | [health checks](bugs/G3-health-checks.md) | `GuardsTest`, `HealthPortTest` | fixed |
| G4 | small false statements | [dropping a join](bugs/G4-dropping-a-join.md), [follower and infinity](bugs/G4-follower-and-infinity.md) | `SmallPromisesTest`, `ModelTest`, `CommandsTest`, `RetireTest` | fixed |
| G5 | the status page hung or lied | [status page](bugs/G5-status-page.md) | `StatusPageTest` | fixed |
| G6 | catch-up takes over 10 s | [catch up](bugs/G6-catch-up.md), [scattered losses](bugs/G6-scattered-losses.md) | `LatenessTest`, `ScatteredLossesTest`, `DiskDoubtsTest` | fixed for forced checkpoints; a busy cluster is open |
| G7 | stalls with no fault, which `takt bench` hid | [bench hid stalls](bugs/G7-bench-hid-stalls.md) | `ReportTest`, `LatenessTest` | the figure is fixed; [short stalls](bugs/G6-catch-up.md) are open |
| E1 | a backfill differs once every trace is gone | [jobs on one topic](bugs/W10-jobs-on-one-topic.md) | `AgreementTest` | [an assumption](decisions/assumptions.md) |
| E3 | a range ignored the stored cuts | [range ignores cuts](bugs/E3-range-ignores-cuts.md) | `SealedRangeTest`, `SchemaLogTest` | partly fixed; [the rest](decisions/assumptions.md) has no test |
| E4 | a refill lacks rows past the retention | [lost sink rows](bugs/L12-lost-sink-rows.md) | `SinkLossTest` | [an assumption](decisions/assumptions.md); the sink names the rows |
| E5 | publishing waits after a crash that outlasts Kafka's memory | [deleted before checked](bugs/C7-deleted-before-checked.md) | `SinkLossTest` | fixed for cancelled and failed jobs; after a crash [an assumption](decisions/assumptions.md) |
| E7 | librdkafka repeats records | [librdkafka repeats](bugs/E7-librdkafka-repeats.md) | `SequenceGapsTest` | fixed for leader changes on Takt's brokers; the rest is [an assumption](decisions/assumptions.md) |
| E8 | brokers miss a loss | [brokers miss a loss](bugs/E8-brokers-miss-a-loss.md) | `LostMetadataTest` | fixed for empty disks; an old image is [an assumption](decisions/assumptions.md) |
| E9 | state or output is lost for good | [lost for good](bugs/E9-lost-for-good.md), [forgotten code](bugs/E9-forgotten-code.md) | `LostForGoodTest`, `ManyUpgradesTest`, `FirstReleaseOutputTest` | code and a single block of 0dc1a56 are fixed; the rest is [an assumption](decisions/assumptions.md) |
| E10 | a batch shows in part in Kafka | [batch in part](bugs/E10-batch-in-part.md) | `PartialBatchTest` | [an assumption](decisions/assumptions.md) |
| E16 | twins hide one failure at a time | [catch up](bugs/G6-catch-up.md) | `LatenessTest` | fixed |
| E17 | an accepted replay disagrees with committed rows | [accepted replay](bugs/E17-accepted-replay.md) | `UserCodeTest` | [an assumption](decisions/assumptions.md) |
| E18 | a restarted member waits for another | [restart while another is down](bugs/E18-restart-while-another-is-down.md) | `FloorTest` | impossible |
| N1 | jobs stop with one of two hosts down | [one of two hosts](bugs/N1-one-of-two-hosts.md) | `TwoHostsTest` | open, though it comes much later; no design avoids it for ever |
| N2 | expiring lists are slow on a backlog of pauses | [many pauses](bugs/N2-many-pauses.md) | `ExpiringListTest` | fixed |
| N3 | a former publisher kept a job from stopping | [stale publisher](bugs/N3-stale-publisher.md) | `SeedsTest` | fixed |
| N4 | a plain broker drops a client that closes at once | [plain brokers](bugs/N4-plain-brokers-check-of-users.md) | `LoopbackPeersTest` | narrowed; the rest is [an assumption](decisions/assumptions.md) |
| N5 | a local flood of connections shuts a plain broker's clients out | [plain brokers](bugs/N4-plain-brokers-check-of-users.md) | `LoopbackPeersTest`, `ConnectionGateTest` | fixed |
| N6 | a member with a hole in its log led, and a job's last batch fell | [batch fell](bugs/N6-batch-fell.md) | `DamagedFilesTest`, `HistoryTest`, `TreeAuditTest` | fixed |
| N7 | another user writes to a plain broker through a reset connection | [plain brokers](bugs/N4-plain-brokers-check-of-users.md) | `LoopbackPeersTest`, `ConnectionGateTest` | fixed |
| N8 | tests failed by chance | [tests that failed by chance](bugs/N8-tests-that-failed-by-chance.md) | `MetastoreTest`, `ReservedPortsTest` | fixed |
| N9 | starved workers did not get a sink open for minutes | [starved workers](bugs/N9-starved-workers.md) | `SinkOnFailingBrokersTest`, `PublishingTest` | fixed |
| N10 | a standstill went unexplained after a clock was put right | [standstill after a correction](bugs/N10-standstill-after-a-correction.md) | `SeedsTest` | fixed |
| N11 | a member that had promised a later epoch stayed out | [member shut out](bugs/N11-member-shut-out.md) | `FloorTest` | fixed |
| N12 | requests with one `?key=` changed their partition | [key changed partition](bugs/N12-key-changed-partition.md) | `ExportsTest` | fixed |
| N15 | a member's epoch outlived its history, or kept it out | [batch fell](bugs/N6-batch-fell.md) | `HistoryTest`, `OldDiskTest` | fixed |
| N16 | writes that a leader had dropped stayed in a member's tree | [batch fell](bugs/N6-batch-fell.md) | `HistoryTest` | fixed |
| N17 | a member that lost files while it ran voted as if it lagged | [batch fell](bugs/N6-batch-fell.md) | `HistoryTest` | fixed |
| N18 | an old copy of the metastore passed once its lease caught up | [cluster identity](bugs/L1-cluster-identity.md) | `IdentityTest` | fixed |
| N19 | putting a slow clock right expired output early | [wrong clock](bugs/L8-wrong-clock.md) | `CorrectedClockTest` | fixed |
| N20 | librdkafka is told that a batch is out of order after an earlier one was refused | [refused batch unseen](bugs/N20-refused-batch-unseen.md) | `SequenceGapsTest` | fixed |
| N21 | another cluster's metadata replaces that of one of two voters | [another history unseen](bugs/N21-another-history-unseen.md) | `LostMetadataTest` | fixed |
| N22 | another cluster's snapshot is joined to the brokers' metadata | [another history unseen](bugs/N21-another-history-unseen.md) | `LostMetadataTest` | fixed |
| N23 | plain brokers in separate namespaces never serve under another locale | [plain brokers](bugs/N4-plain-brokers-check-of-users.md) | `NamespacesTest` | fixed |
| N25 | a check of checkpoints ended with its worker | [check](bugs/N25-check-dies-with-its-worker.md) | `OneSideTest` | fixed |
| N26 | a defect at a remake's start ended the worker | [start of a remake](bugs/N26-start-of-a-remake.md) | `LostCopiesTest` | fixed |
| N27 | output after an accepted replay could not be made again | [accepted replay](bugs/N27-output-after-an-accepted-replay.md) | `OneSideTest` | fixed |
| N28 | an outage's input was released before repair | [hold](bugs/N28-hold-ends-before-repair.md) | `TwoHostsTest` | fixed |
| N29 | an import after batch 0 did not get its mirror back | [import](bugs/N29-import-after-batch-0.md) | `AnchorsTest` | fixed |
| N30 | an exception in a publisher ended every worker | [publishers on the loop](bugs/N30-publishers-on-the-loop.md) | `PublisherContainmentTest`, `WaitReasonTest` | fixed |
| N31 | a null from a connector ended every coordinator | [null from a connector](bugs/N31-null-from-a-connector.md) | `UnrulyCodeTest`, `ContainmentTest` | fixed |
| N32 | a command with nothing to change was made later, or confirmed in vain | [nothing to change](bugs/N32-nothing-to-change.md) | `CommandsTest` | fixed |
| N33 | a command for a deleted job changed its namesake | [commands for a namesake](bugs/N33-commands-for-a-namesake.md) | `HttpApiTest` | fixed |
| N34 | a rollback went back to the same code | [rollback to the same code](bugs/N34-rollback-to-the-same-code.md) | `RollbackChoiceTest` | fixed |
| N35 | a tip of ef2796fd hid a loss | [old tip](bugs/N35-old-tip-hides-a-loss.md) | `SinkTipsTest` | partly fixed; [the rest](decisions/assumptions.md) has no test |
| N36 | an ended job showed an attempt that never ran | [ended attempt](bugs/N36-ended-attempt.md) | `PublishingTest` | fixed |
| N37 | a write went over a new connection without a look | [renewed connection](bugs/N37-write-on-a-renewed-connection.md) | `TopicLinkTest` | fixed |
| N38 | a sink asked for a limit that was not enough | [limit too low](bugs/N38-limit-named-too-low.md) | `SinkLimitsTest` | fixed |
| N39 | the end of a sink's outage can cost a recovery | [outage's end](bugs/N39-outage-ends-with-a-recovery.md) | `PublishingTest` | fixed |
| N40 | a keyed CSV repeat across an upgrade was refused | [repeat across the release](bugs/N40-repeat-across-the-release.md) | `FormerCsvBodyTest`, `AppenderTest`, `IngestUpgradesTest` | fixed |
| N45 | `takt load` stalled itself | [load](bugs/N45-load-stalls-itself.md) | `StartScriptTest` | fixed |
| N50 | a decoder that works in place gave wrong rows | [decoders in place](bugs/N50-decoders-in-place.md) | `RetriesTest` | fixed |
| N51 | one poison record in sliding windows stopped a quiet job | [poison in sliding windows](bugs/N51-poison-in-sliding-windows.md) | `PoisonTest` | fixed |
| N52 | a record that names an unknown class failed a job | [class named by a record](bugs/N52-class-named-by-a-record.md) | `RejectRuleTest` | fixed by [K5](bugs/K5-outages-became-rejects.md): the batch is held |
| N53 | rejected records counted as late | [rejected and late](bugs/N53-rejected-and-late.md) | `BrokenWindowsTest` | fixed |
| N54 | the watermark began wrongly, or never | [before the watermark begins](bugs/N54-before-the-watermark-begins.md) | `WrongTimesInOldDataTest` | fixed |
| N55 | a jump of the time overflowed the longest retention, and removed the output | [clock jumps](bugs/N55-clock-jumps.md) | `CorrectedClockTest`, `ClockJumpsTest` | fixed |
| N56 | nothing expired after a guess that was ahead had been put right | [clock jumps](bugs/N55-clock-jumps.md) | `CorrectedClockTest` | fixed |
| N57 | a member serves a tree that went wrong in memory | [tree in memory](bugs/N57-tree-in-memory.md) | `HistoryTest` | fixed for stored entries; the rest is [an assumption](decisions/assumptions.md) |
| N58 | brokers without a quorum spend their processors on connecting to each other | [fetchers without a quorum](bugs/N58-fetchers-without-a-quorum.md) | `FetcherPauseTest` | fixed |
| N59 | another cluster's snapshot goes unseen if it ends within a batch, or in a log's last batches | [snapshot beside a batch](bugs/N59-snapshot-beside-a-batch.md) | `LostMetadataTest` | fixed |
| N63 | many jobs that waited for a second host could fill the metastore | [many tails](bugs/N63-many-tails.md) | `TwoHostsTest` | fixed |
| N64 | a request that other upgrades overtook was never answered | [overtaken request](bugs/N64-overtaken-request.md) | `ManyUpgradesTest` | fixed |
| N67 | merged jumps kept output without a bound | [kept too long](bugs/N67-kept-too-long.md) | `ClockJumpsTest` | fixed |
| N70 | `stop` reported success for a cancelled job | [stop without a stop](bugs/N70-stop-without-a-stop.md) | `SinkAcrossRevisionsTest` | fixed |
| N71 | a sound jar was held back after losses in a row | [sound jar held](bugs/N71-sound-jar-held.md) | `SoundJarTest` | fixed |
| N72 | a supervisor was replaced while its write was under way | [replaced during a write](bugs/N72-replaced-during-a-write.md) | `ContainmentTest` | fixed |
| N73 | `resume` reported success for a job that was still stopping | [resumed but stopping](bugs/N73-resumed-but-stopping.md) | `UserCodeTest` | fixed |
| N74 | kills during an outage failed a sound jar | [kills during an outage](bugs/N74-kills-during-an-outage.md) | `UntracedEndsTest` | fixed |
| N75 | two waits for producers added up to 70 s | [waits added up](bugs/N75-waits-added-up.md) | `ProducerPatienceTest` | fixed |
| N76 | a job waited for producers whose records could not be late | [needless wait](bugs/N76-needless-wait.md) | `BrokersTimestampsTest` | fixed |
| N77 | an earlier release's job failed on a file that nobody had touched | [untouched file refused](bugs/N77-untouched-file-refused.md) | `ChangedFilesTest` | fixed |
| N78 | a batch that took over 4 s to fetch was begun anew for ever | [large batch begun anew](bugs/N78-large-batch-begun-anew.md) | `BacklogFetchesTest`, `FetchesTest`, `SlowBrokerTest`, `SlowAnswersTest` | fixed |
| N80 | a front went back to wrong times | [way back to wrong times](bugs/N80-way-back-to-wrong-times.md) | `WrongTimesInOldDataTest` | fixed |
| N81 | one poison record in many windows stopped a job | [poison in many windows](bugs/N81-poison-in-many-windows.md) | `PoisonTest` | fixed |
| N82 | a batch kept an outage's rejects | [batch not taken back](bugs/N82-batch-not-taken-back.md) | `PassingFaultsTest` | gone with the pauses, by [K5](bugs/K5-outages-became-rejects.md) |
| N83 | whether a job failed depended on split keys | [balances of split keys](bugs/N83-balances-of-split-keys.md) | `ScanTest` | fixed |
| N84 | a fault that passed changed a step's balance | [retries in balances](bugs/N84-retries-in-balances.md) | `PassingFaultsTest` | fixed |
| N85 | an outage let a job end workers without limit | [outage excused a killer](bugs/N85-outage-excused-a-killer.md) | `UntracedEndsTest` | fixed |
| N86 | state was lost after the clocks were set back | [clocks set back](bugs/N86-clocks-set-back.md) | `OneSideTest`, `ClockSetBackTest` | fixed |
| N87 | a sink then got forgotten rows twice | [clocks set back](bugs/N86-clocks-set-back.md) | `ClockSetBackTest` | fixed |
| N88 | checkpoints then stopped | [clocks set back](bugs/N86-clocks-set-back.md) | `ClockSetBackTest` | fixed |
| N89 | output then did not expire | [clocks set back](bugs/N86-clocks-set-back.md) | `ClockSetBackTest` | fixed |
| N90 | a cut-off worker was then never left out | [clocks set back](bugs/N86-clocks-set-back.md) | `ClockSetBackTest` | fixed |
| N91 | a source's timeout discarded a remake or a rebuild | [timeout discards a remake](bugs/N91-timeout-discards-a-remake.md) | `LostCopiesTest`, `SilentSourceTest`, `ExclusionsTest` | fixed |
| N92 | a paused job named too few full disks | [stale count of full disks](bugs/N92-stale-count-of-full-disks.md) | `DiskRoomTest` | fixed |
| N95 | a metastore member refused its own sound folder | [snapshot at an epoch's start](bugs/N95-snapshot-at-an-epochs-start.md) | `HistoryTest` | fixed |
| N96 | a resend across two changes of leader was called out of order | [batch to another leader](bugs/N96-batch-to-another-leader.md) | `SequenceGapsTest` | fixed |
| N97 | a fetch that was too large to arrive was sent again for ever | [fetch too large to arrive](bugs/N97-fetch-too-large-to-arrive.md) | `FetchesTest` | fixed |
| N98 | a worker that passed over aborted records seemed stuck | [aborted backlog](bugs/N98-aborted-backlog.md) | `BacklogFetchesTest` | fixed |
| N99 | a request that was stored in part was told that nothing was | [nothing was stored](bugs/N99-nothing-was-stored.md) | `IngestUpgradesTest`, `AppenderTest` | fixed |
| N111 | a repeat with a key was stored again after a trim | [repeat after a trim](bugs/N111-repeat-after-a-trim.md) | `AppenderTest` | fixed |
| N112 | ingest dropped a column that resembled a field | [ingest dropped a column](bugs/N112-ingest-dropped-a-column.md) | `BodiesTest` | fixed |
| N113 | a job forgot its schemas when its registry moved | [registry moved](bugs/N113-registry-moved.md) | `SchemaLogTest` | fixed |
| N114 | `reconnect` swapped a sink's outputs after an upgrade | [reconnect swapped outputs](bugs/N114-reconnect-swapped-outputs.md) | `ChangedSinkTest` | fixed |
| N115 | a lowered limit refused a request for good | [lowered limit stops ingest](bugs/N115-lowered-limit-stops-ingest.md) | `AppenderTest` | fixed |
| N116 | a repeated header with a byte order mark was scored | [header after a mark](bugs/N116-header-after-a-mark.md) | `FilesTest`, `BodiesTest` | fixed |
| N117 | `set` or an upgrade applied to a part of an iterative job's batch 0 | [set during a load](bugs/N117-set-during-a-load.md) | `ModelTest` | fixed |
| N118 | `takt state` named a wrong batch of an iterative job | [state named another batch](bugs/N118-state-named-another-batch.md) | `ModelTest` | fixed |
| N119 | `takt state` showed an expired key after an upgrade | [state showed an expired key](bugs/N119-state-showed-an-expired-key.md) | `UpgradeTest` | fixed |
| N120 | after a restore a Kafka sink dropped rows of new batches | [sink after a restore](bugs/N120-sink-after-a-restore.md) | `SinkLossTest`, `SinkTipsTest`, `SinkOnFailingBrokersTest`, `SinkSuccessionTest` | fixed, the job fails by name; [no row is written without a claim](bugs/K10-no-row-without-a-claim.md) |
| N121 | ingest stood still while a broker was out of the leader's reach | [ingest out of reach](bugs/N121-ingest-out-of-reach.md) | `LeaderOutOfReachTest`, `StrandingTest`, `HandOverTest`, `GroupOutOfReachTest`, `InputProgressTest`, `KafkaJobsTest` | fixed |
| N122 | a Java reader that had been interrupted ended early | [interrupted reader](bugs/N122-interrupted-reader.md) | `ModelTest` | fixed |
| N123 | an upgrade deleted the output of a job that 0dc1a56 left stopped | [upgrade expired old output](bugs/N123-upgrade-expired-old-output.md) | `StoredFormatsTest` | fixed |
| N124 | rows came twice after a broker and a publisher crashed together | [forgotten at once](bugs/N124-forgotten-at-once.md) | `SinkLossTest` | fixed |
| N125 | output that a twin committed just after its promotion could not be made again | [owners after a promotion](bugs/N125-owners-after-a-promotion.md) | `FirstReleaseOutputTest` | fixed; where ef2796fd's last note has expired, it is E9's case of 0dc1a56 |
| N126 | a quiet job took an upgrade that could not open its file | [quiet upgrade](bugs/N126-quiet-upgrade.md) | `ModelTest` | fixed |
| N127 | input was trimmed under a group that had not committed yet | [group without a commit](bugs/N127-group-without-a-commit.md) | `HoldsAndGroupsTest` | fixed |
| N128 | an upgrade could swap the fields of a binary topic | [binary fields moved](bugs/N128-binary-fields-moved.md) | `IngestUpgradesTest`, `InputFieldsTest` | fixed; an export that cannot be checked is refused (K11) |
| N129 | in one column of CSV a null looked like an empty text | [null in one column](bugs/N129-null-in-one-column.md) | `ModelTest`, `KafkaJobsTest` | fixed in sinks, refused in reads |
| N130 | a list's iterator missed elements added after the list was empty | [iterator of an emptied list](bugs/N130-iterator-of-an-emptied-list.md) | `StepsTest` | fixed |
| N131 | a stored map kept the old order of its enum keys | [map of reordered constants](bugs/N131-map-of-reordered-constants.md) | `UpgradeTest` | fixed |
| N132 | a value that an upgrade had grown past 16 MB broke the undo log | [undo of a grown value](bugs/N132-undo-of-a-grown-value.md) | `UpgradeTest` | fixed |
| N133 | `set --from-job` dropped a field named `batch` | [model field named batch](bugs/N133-model-field-named-batch.md) | `ModelTest` | fixed |
| N134 | twenty unions in a row ran a job out of memory | [unions in a row](bugs/N134-unions-in-a-row.md) | `StepsTest` | fixed |
| N135 | a block of 0dc1a56 that had been made again still counted as lost | [remade block counted as lost](bugs/N135-remade-block-counted-as-lost.md) | `FirstReleaseOutputTest` | fixed |
| N137 | on starved cores, brokers never registered or stayed fenced | [slow connections to the controller](bugs/N137-slow-connections-to-the-controller.md) | `SlowConnectionsTest` | fixed |
| N140 | a resumed job waited for nothing, and its first look could overlook another publisher | [writers give notice](bugs/N140-writers-give-notice.md) | `OtherPublishersTest` | fixed |
| N141 | a job waited if a twin or a new attempt came before its first look | [writers give notice](bugs/N140-writers-give-notice.md) | `OtherPublishersTest` | fixed |
| N142 | a job that ef2796fd took from an export failed at the exported job's markers | [exported markers](bugs/N142-exported-markers.md) | `SinkTipsTest` | fixed |
| N144 | a paused leader's answer put the workers' clocks ahead | [slow answer put clocks ahead](bugs/N144-slow-answer-put-clocks-ahead.md) | `SlowTimeAnswerTest`, `SeedsTest` | fixed |
| N147 | a sink waits a minute for a new topic on a broker that is out of reach | [new topic out of reach](bugs/N147-new-topic-out-of-reach.md) | `GroupOutOfReachTest` | fixed |
| N150 | a sink of thousands of partitions gave no rows | [wide sink](bugs/N150-wide-sink-gave-no-rows.md) | `TopicLinkTest` | fixed |
| N151 | a wide sink outgrew its entries in the metastore | [wide sink's entries](bugs/N151-wide-sink-outgrew-its-entries.md) | `AppendProgressTest`, `EarlierJobsTest`, `PublishingTest`, `SinkLimitsTest` | fixed |
| N152 | a hung try of the sink kept a worker out | [hung try](bugs/N152-hung-try-kept-a-worker-out.md) | `PublishingTest` | fixed |
| N153 | a job of 0dc1a56 opened a sink that another had filled since | [opening of an old sink](bugs/N153-opening-of-an-old-sink.md) | `SinkOfVersion1Test`, `SinkLossTest` | fixed, the job fails by name |
| N154 | a job from an export could fill an output's topic a second time | [another address](bugs/N154-topic-under-another-address.md) | `SinkSuccessionTest` | fixed |
| N155 | a healthy job failed for a page about other topics | [page of other topics](bugs/N155-page-of-other-topics.md) | `EarlierJobsTest` | fixed |
| N160 | a new reader did not wait for a frozen former leader that was still listed as in sync | [frozen but in sync](bugs/N160-frozen-but-in-sync.md) | `FormerLeadersTest` | fixed |
| N170 | a job from an export could decode its topic differently | [export with another decoder](bugs/N170-export-with-another-decoder.md) | `TopicReadingTest` | fixed (K10); an export that cannot be checked is refused (K11) |
| N171 | a refused submit from an export left the job importing | [refused import stayed](bugs/N171-refused-import-stayed.md) | `ModelTest` | fixed |
| N172 | a live upgrade that moved a list gave wrong rows | [list moved](bugs/N172-list-moved-in-a-live-upgrade.md) | `UpgradeTest`, `LiveUpgradeTest` | fixed |
| N173 | empty batches were skipped across a live upgrade | [leap across an upgrade](bugs/N173-leap-across-an-upgrade.md) | `LiveUpgradeTest` | fixed |
| N174 | an earlier release's large rows could not be made again | [large rows](bugs/N174-large-rows-of-an-earlier-release.md) | `LargeRecordsTest` | fixed |
| N175 | one batch that ran live could be too large to run again | [one large batch](bugs/N175-one-large-batch-run-again.md) | `BundlesTest`, `LargeRecordsTest`, `LinksTest` | fixed |
| N180 | two damaged brokers restarted at once | [two repairs at once](bugs/N180-two-repairs-at-once.md) | `RepairTurnTest` | fixed |
| N181 | input was trimmed under groups without an assignment | [groups without an assignment](bugs/N181-groups-without-an-assignment.md) | `GroupSubscriptionsTest` | fixed |
| N182 | a flipped bit took restarts of Kafka to mend | [a restart for a flipped bit](bugs/N182-a-restart-for-a-flipped-bit.md) | `SegmentRepairTest`, `DurabilityTest` | fixed |
| N183 | large records overran a replay or a remake | [large records](bugs/N183-large-records-in-a-replay.md) | `LargeRecordsTest` | fixed |
| N184 | a hand-over of over 1 GiB failed the job | [state that fits no frame](bugs/N184-state-that-fits-no-frame.md) | `RetireTest` | fixed |
| N185 | a broker served a batch whose offset was too low | [offset too low](bugs/N185-offset-too-low-served.md) | `DurabilityTest` | fixed |
| N186 | a broker with two damaged segments died at every start | [dies at every start](bugs/N186-dies-at-every-start.md) | `StartReadsTest`, `DurabilityTest` (slow) | fixed |
| N187 | compaction gave damage a new checksum | [compaction hides damage](bugs/N187-compaction-hides-damage.md) | `GuardsTest` | partly fixed; [the rest](decisions/assumptions.md) has no test |
| N188 | a look-up by time believed a damaged batch | [look-up by time](bugs/N188-look-up-by-time.md) | `GuardsTest` | fixed |
| N189 | a batch whose offset had moved into a gap was served | [offset within a gap](bugs/N189-offset-within-a-gap.md) | `GuardsTest`, `GapListTest` | partly fixed; [the rest](decisions/assumptions.md) has no test |
| N190 | `retire` gave up the last copy of a block | [retiring workers that are down](bugs/N190-retiring-workers-that-are-down.md) | `RetireTest` | fixed |
| N191 | After a restore, a `Sink` of the user's lost and repeated rows | [own sink after a restore](bugs/N191-own-sink-after-a-restore.md) | `SinkAcrossRevisionsTest` | fixed |
| N192 | A nested Protobuf message after a map field was read as its neighbour | [nested protobuf types](bugs/N192-nested-protobuf-types.md) | `MisfitsTest` | fixed |
| N193 | An Avro map lost entries whose keys parse to one value | [map keys that collide](bugs/N193-map-keys-that-collide.md) | `MisfitsTest` | fixed |
| N194 | `set` confirmed values that it had changed | [parameters that set changed](bugs/N194-parameters-that-set-changed.md) | `NewParameterTest` | fixed |
| N195 | Times in a recursive Avro schema were rejected | [units in recursive schemas](bugs/N195-units-in-recursive-schemas.md) | `MisfitsTest` | fixed |
| N196 | An upgrade that added a part to a nested binary record misread waiting records | [parts added to binary fields](bugs/N196-parts-added-to-binary-fields.md) | `InputFieldsTest` | fixed |
| N197 | An upgrade that was tried again made healthy workers drop their state | [second try of an upgrade](bugs/N197-second-try-of-an-upgrade.md) | `LiveUpgradeTest` | fixed |
| N198 | An HTTP read waited 30 s for the metastore, and not 4 s | [http reads without a metastore](bugs/N198-http-reads-without-a-metastore.md) | `StatusPageTest` | fixed |
| N199 | Damage to a compacted segment's aborted transactions hid committed records | [aborts of a compacted segment](bugs/N199-aborts-of-a-compacted-segment.md) | `GuardsTest` | fixed |
| N200 | a job with `start=TIME` can skip all existing input | [look up past a trimmed record](bugs/N200-look-up-past-a-trimmed-record.md) | `TimeSearchTest`, `GuardsTest` | fixed |
| N201 | a damaged time index can name a later batch of the same time | [time index names a later batch](bugs/N201-time-index-names-a-later-batch.md) | `GuardsTest` | fixed |
| N202 | a fetch during a compaction made a sound broker restart Kafka | [fetch races a compaction](bugs/N202-fetch-races-a-compaction.md) | `GuardsTest` | fixed |
| N203 | a poison record that a join has kept gets its partners rejected | [poison kept by a join](bugs/N203-poison-kept-by-a-join.md) | `PoisonedPairsTest` | fixed, as K9 |
| N210 | a submit timed out while one of three brokers was frozen | [submit beside a silent broker](bugs/N210-submit-beside-a-silent-broker.md) | `AskAnyBrokerTest`, `GroupsTest`, `SilentBrokerTest` | fixed |
| N211 | HTTP ingest into a compacted topic got 503 for ever | [ingest into a compacted topic](bugs/N211-ingest-into-a-compacted-topic.md) | `RefusalsTest` | fixed |
| N212 | a job from an export of an export repeated rows in the first job's sink | [sink of a grandparent](bugs/N212-sink-of-a-grandparent.md) | `SinkAcrossRevisionsTest` | fixed |
| N213 | after a restore, a `Sink` lost rows if its floor was stored late | [floor stored late](bugs/N213-floor-stored-late.md) | `SinkAcrossRevisionsTest` | fixed |
| N214 | the way on after a restore left batches in neither sink, and did not say so | [batches in neither sink](bugs/N214-batches-in-neither-sink.md) | `SinkAcrossRevisionsTest` | fixed for a job with [an archive](decisions/archive.md); otherwise the remedy names them, and the operator copies them |
| N215 | a job from an export of ef2796fd wrote to the topic of a dropped output | [topic of a dropped output](bugs/N215-topic-of-a-dropped-output.md) | `SinkSuccessionTest` | fixed, the submit is refused |
| N216 | an upgrade that removed a `flatMap` before `iterate` reordered the kept records | [kept records reordered](bugs/N216-kept-records-reordered.md) | `UpgradeTest` | fixed |
| N217 | an accepted replay ran iterations with code of another number of stages | [iterations replayed with other stages](bugs/N217-iterations-replayed-with-other-stages.md) | `IterationReplayTest`, `ReplayingCodeTest` | fixed |
| N218 | nobody could read the load's rows of a job with 0 iterations | [no iteration](bugs/N218-no-iteration.md) | `UpgradeTest` | fixed, the submit is refused |
| N220 | `retire` gave up the last copy when the other holders had lost their disks | [retire after emptied disks](bugs/N220-retire-after-emptied-disks.md) | `RetireTest` | fixed |
| N221 | after a restore of the metastore, a reader got the rows of a batch's first run | [stale substitute](bugs/N221-stale-substitute.md) | `RestoredMetastoreTest`, `SubstitutesTest` | fixed |
| N222 | a job from an export dropped its imported checkpoint | [imported checkpoint dropped](bugs/N222-imported-checkpoint-dropped.md) | `AnchorsTest` | fixed |
| N223 | a job that fails just after a live upgrade can be neither resumed nor exported | [no export after an upgrade](bugs/N223-no-export-after-an-upgrade.md) | `SinkLossTest` | fixed |
| N230 | adding a source to one job moved another job's waiting records | [added source moves records](bugs/N230-added-source-moves-records.md) | `AddedSourceTest`, `SealsTest` | fixed |
| N231 | an added source, or a range beside a live topic, was empty for up to a minute | [added source empty for a minute](bugs/N231-added-source-empty-for-a-minute.md) | `AddedSourceTest` | fixed |
| N232 | a range from a live job's export ignored the stored cuts | [range from an export](bugs/N232-range-from-an-export.md) | `ExportsTest` | fixed |
| N233 | after a coordinator outage, a job ran its backlog without a new partition | [backlog without a new partition](bugs/N233-backlog-without-a-new-partition.md) | `CutsTest` | fixed |
| N234 | on a LogAppendTime topic, a frozen broker stopped the job for 30 s | [wait for stamped records](bugs/N234-wait-for-stamped-records.md) | `BrokersTimestampsTest` | fixed, and by [K6](bugs/K6-the-brokers-clock.md) for an empty partition too |
| N235 | a range over a transactional topic read records from before its start | [range before its start](bugs/N235-range-before-its-start.md) | `SealedRangeTest` | fixed |
| N240 | a range closed its windows in other batches than the live job | [range held the watermark](bugs/N240-range-held-the-watermark.md) | `KafkaJobsTest`, `SealedRangeTest` | fixed |
| N241 | a deposed leader acknowledged HTTP input that was then lost or cut short | [deposed leader took input](bugs/N241-deposed-leader-took-input.md) | `GuardsTest`, `MetastorePulseTest` | fixed |
| N242 | a timestamp in the future is believed if the job is down meanwhile | [future time while down](bugs/N242-future-time-while-down.md) | `AgreementTest` | fixed by [K6](bugs/K6-the-brokers-clock.md) where the brokers stamp the records; elsewhere an assumption |
| N243 | Kafka clients without TLS fill the heap when their brokers get it | [plain clients meet tls](bugs/N243-plain-clients-meet-tls.md) | `TlsAlertTest` | fixed |
| N244 | a deposed leader slowed every Kafka producer for good | [deposed leader slowed producers](bugs/N244-deposed-leader-slowed-producers.md) | `KafkaJobsTest` | fixed |
| N245 | a deposed leader called itself the leader in its metrics | [deposed leader in metrics](bugs/N245-deposed-leader-in-metrics.md) | `GuardsTest` | fixed |
| N246 | `rollback` skipped a revision that had not run | [rollback skipped a revision](bugs/N246-rollback-skipped-a-revision.md) | `RollbackChoiceTest` | partly fixed; refused while the later upgrade waits |
| N247 | an accepted replay by code that throws lost the state in silence | [accepted replay that throws](bugs/N247-accepted-replay-that-throws.md) | `IterationReplayTest` | fixed |
| N248 | a new job's rows reach Kafka later than on ef2796fd | [late start of a kafka sink](bugs/N248-late-start-of-a-kafka-sink.md) | `RehearsalTest`; the time has none | mostly fixed; the first 2 s of a full load are late |
| N250 | an outage under sixteen wrappers was a reject | [outage under many wrappers](bugs/N250-outage-under-many-wrappers.md) | `RejectRuleTest` | fixed |
| N251 | a replay waited for ever at a library's own `ZipException` | [replay waited at a namesake](bugs/N251-replay-waited-at-a-namesake.md) | `RejectRuleTest` | fixed |
| N252 | the skip for a bad record that a join had kept rejected its sound partner | [skip of a sound partner](bugs/N252-skip-of-a-sound-partner.md) | `PoisonedPairsTest` | fixed |
| N253 | of two enums that were stored alike, the second replayed with other codes | [enums stored alike](bugs/N253-enums-stored-alike.md) | `EnumKeysTest` | fixed |
| P55 | the upgrade from 721f7938 stops all nodes | [protocol 4](decisions/protocol-4.md) | `VersionsTest` | over: 0.6.0 is reached from 0.5.0 one node at a time, and older releases stop all nodes once |

# Bugs found in 721f7938

| id | bug | file | tests | state |
| --- | --- | --- | --- | --- |
| K12 | a refused edit of the head was reported as applied | [refused edit](bugs/K12-refused-edit.md) | `HeadTest` | lost nothing; the rule is now whole |
| K4 | `start=group` moved an application's offsets | [application's group moved](bugs/K4-application-group-moved.md) | `HoldsAndGroupsTest` | fixed |
| K7 | a repeat without a key was scored twice | [resend without key](bugs/W15-resend-without-key.md) | `KafkaJobsTest` | fixed, the request is refused |
| K10 | a decoder's options that look like logins changed unchecked (N170) | [export with another decoder](bugs/N170-export-with-another-decoder.md) | `TopicReadingTest` | fixed |
| K11 | old exports lack what the source's checks need (N128, N170) | [unchecked exports](bugs/K11-unchecked-exports.md) | `TopicReadingTest`, `IngestUpgradesTest` | refused until it is accepted |
| K1 | three lost disks took both sides of an old job | [three disks took both sides](bugs/K1-three-disks-took-both-sides.md) | `SidesTest`, `ThreeDisksTest` | fixed |
| K10 | `retire` could give up a last copy (N220) | [retire after emptied disks](bugs/N220-retire-after-emptied-disks.md#the-census-that-replaced-it) | `RetireTest` | fixed |
| K10 | a restore without claims repeated rows (N120) | [no row without a claim](bugs/K10-no-row-without-a-claim.md) | `SinkSuccessionTest`, `SinkOfVersion1Test` | fixed; a sink of 0dc1a56 that others write to is [an assumption](decisions/assumptions.md) |
| K10 | two clusters could fill one `Sink` (W5) | [a sink stores its writer](bugs/K10-a-sink-stores-its-writer.md) | `SinkAcrossRevisionsTest`, `ConnectorsTest` | fixed; a sink without a writer is refused until it is accepted |
| K11 | old exports say nothing of their sinks' rows (L12) | [unchecked sinks](bugs/K11-unchecked-sinks.md) | `SinkSuccessionTest` | refused until it is accepted |
| K14 | the sink stood still on Redpanda and on Kafka 4.5 | [other brokers](bugs/K14-other-brokers.md) | `SinkOnOtherBrokersTest`, `ProducerIdsTest` | fixed, and shown with stand-ins |
| K16 | no export after a refusal just after an upgrade (N223) | [no export after an upgrade](bugs/N223-no-export-after-an-upgrade.md) | `SinkLossTest` | fixed |
| K5 | an outage with an unknown exception turned sound records into rejects (W8, N52) | [outages became rejects](bugs/K5-outages-became-rejects.md) | `RejectRuleTest`, `HeldBatchTest`, `SkipTest` | fixed |
| K5 | one poison record in the windows of many keys failed a job (N81) | [poison in many windows](bugs/N81-poison-in-many-windows.md) | `PoisonTest` | fixed |
| K16 | a parameter that made the code throw stalled the job, and `waiting_for` blamed the workers | [outages became rejects](bugs/K5-outages-became-rejects.md#a-parameter-that-makes-the-code-throw-k16) | `HeldBatchTest` | fixed |
| K3 | the first partition to resume made the others' records late | [first to resume](bugs/K3-first-to-resume-moved-the-watermark.md) | `PausesTest` | fixed; the rest is [what an idle time means](../docs/time-and-windows.md#pauses) |
| K8 | JSON in which no key matched read as all nulls | [JSON without any field](bugs/K8-json-without-any-field.md) | `StrangeKeysTest`, `BodiesTest` | fixed |
| K9 | a bad record that a join had kept got its partners rejected (N203) | [poison kept by a join](bugs/N203-poison-kept-by-a-join.md) | `PoisonedPairsTest` | fixed |
| K15 | an enum that was a key could not gain a constant | [enum keys](bugs/K15-enum-keys-could-not-grow.md) | `EnumKeysTest`, `EnumKeyUpgradeTest` | fixed |
| K6 | a fault moved records, and a frozen broker stopped every decision for 35 s | [the brokers' clock](bugs/K6-the-brokers-clock.md) | `BrokersTimestampsTest`, `TimestampsTest`, `AgreementTest` | fixed where the brokers stamp the records, as on a submit's topics |
| K13 | harmless gaps in offsets failed a job as lost records | [gaps in offsets](bugs/K13-gaps-in-offsets.md) | `CursorTest`, `FetchesTest`, `InputSafetyTest` | the job names them, and goes on once they are accepted |
| K16 | a broker that answered no fetch in time was never read (N78) | [large batch begun anew](bugs/N78-large-batch-begun-anew.md#brokers-that-are-always-slow) | `FetchesTest`, `SlowBrokerTest`, `SlowAnswersTest` | fixed |
| O1 | from Kafka to Kafka, publishers overload on many workers | [the simulator's costs](measurements/simulator-costs.md#the-two-tests) | `OverloadTest` | [fixed](decisions/publishing-stage.md) |
| O2 | overload feeds itself through evictions and new twins | [one measure of lag](decisions/lag.md) | `OverloadTest`, `BacklogTest`, `LagTest` | fixed |
| S1 | history cost a whole batch for each record | [sparse history](bugs/S1-sparse-history.md) | `FusingTest` | fixed |
| K2 | a keyed sink scrambled one key's rows | [rows in the order of their content](bugs/K2-rows-in-the-order-of-their-content.md) | `SinkOrderTest`, `PlacesTest`, `OwnSinkTest` | fixed; a `Sink` of several shards keeps the order within each |
| K12 | a keyed sink's keys moved after `submit --from` | [keys moved](bugs/K12-keys-moved-after-an-export.md) | `KeyedPartitionsTest` | fixed; open for exports that say nothing of their sinks |
| N310 | an export had a digest of a decoder's unmarked password | [password digest in an export](bugs/N310-password-digest-in-an-export.md) | `TopicReadingTest` | fixed before any release |
| N311 | with accepted gaps, records that only one copy lacks are passed over | [one copy's gap](bugs/N311-one-copys-gap-is-passed-over.md) | `FetchesTest` | fixed |
| N330 | a gatherer's memory grew with logs times columns | [splitter of wide rows](bugs/N330-splitter-of-wide-rows.md) | `RowTableTest` | fixed before any release |
| N331 | a sink that was wider than it had logs lost its gatherers | [sink wider than its logs](bugs/N331-sink-wider-than-its-logs.md) | `PublishingStageTest` | fixed before any release |
| N270 | a block that lost both its copies held up every later checkpoint | [lost block held up checkpoints](bugs/N270-lost-block-held-up-checkpoints.md) | `LaggingHolderTest`, `PutAndGetTest` | fixed |
| N271 | a block that is lost everywhere holds up retirements | [lost block holds up retirements](bugs/N271-lost-block-holds-up-retirements.md) | `RetireTest` | open |
| N290 | a restore across the upgrade to V4 repeated rows of a sink without a key | [restore across the new order](bugs/N290-restore-across-the-new-order.md) | `SinkAheadOfBackupTest` | fixed before any release |
| N291 | so may a restore that forgets a user's upgrade with the same rows | [rows placed by what no digest covers](bugs/N291-rows-placed-by-what-no-digest-covers.md) | `RowOrderTest` | fixed |
| N350 | a worker with long pauses was never left out of a job that was behind | [faults in a backlog](bugs/N350-faults-in-a-backlog.md) | `BacklogTest` | fixed |
| N351 | an outage of the source cost the twin for 10 minutes | [faults in a backlog](bugs/N350-faults-in-a-backlog.md) | `BacklogTest` | fixed before any release |
| N352 | a large cluster's leader took old news of the lag for an overload | [faults in a backlog](bugs/N350-faults-in-a-backlog.md) | `BacklogTest` | fixed before any release |
| N353 | a worker that could not send to its peers kept coming back | [faults in a backlog](bugs/N350-faults-in-a-backlog.md) | `BacklogTest` | fixed |
| N354 | in a backlog, a frozen or cut-off worker costs over 10 s | [busy or dead](bugs/N354-busy-or-dead.md) | `BacklogTest` | fixed |
| N355 | a worker that keeps pausing for over a second costs over 10 s | [busy or dead](bugs/N354-busy-or-dead.md) | `BacklogTest` | fixed |
| N370 | a sink's timestamps put batches up to 16 ms out of order across partitions | [timestamps out of order](bugs/N370-sink-timestamps-out-of-order.md) | `SinkLimitsTest`, `checker/test` | the check was wrong, and is replaced; timestamps no longer fall within a partition |
| N450 | the wait for producers ran out while their backlog was coming in | [on starved cores](bugs/W16-faults-move-records.md#on-starved-cores) | `ProducerPatienceTest` | fixed |
| N451 | on starved cores, records were in batches before those of their timestamps | [records before their turn](bugs/N451-records-before-their-turn.md) | `BrokersTimestampsTest`, `SlowTimeAnswerTest` | fixed |
| N480 | a twin whose clock was behind foresaw the wrong cut | [records before their turn](bugs/N451-records-before-their-turn.md#n480-a-twin-whose-clock-was-behind-foresaw-the-wrong-cut) | `EarlyCutTest` | fixed |
| S2 | a broadcast table failed its job at 16 MiB | [the table's limit](bugs/S2-broadcast-table-limit.md) | `SeveralSourcesTest`, `EncodedRowsTest` | fixed |
| S3 | the batch that closes millions of windows is late | [closing windows](bugs/S3-closing-windows-delays-a-batch.md) | none; only a timing shows it | narrowed, and open |
| N380 | producers that were slowed for 2.5 s stayed slow for over 40 s | [muted producers](bugs/N380-slowed-producers-stayed-muted.md) | `ProducerQuotaTest` | fixed |
| N420 | after a restart, a crowd's job began on too few workers for its state | [large state on a crowd](bugs/N420-large-state-on-a-crowd.md) | `SpreadTest` | fixed |
| N440 | a pause of the process counted as a hung disk | [checkpoint put off](bugs/N441-checkpoint-put-off.md) | `BacklogTest` | fixed |
| N441 | a lost twin put the checkpoint off, so the next fault cost over 10 s | [checkpoint put off](bugs/N441-checkpoint-put-off.md) | `BacklogTest` | fixed |
| N442 | ten frozen workers of 100 can cost a job with twins over 10 s | [repairing a twin](decisions/twin-repair.md#n442) | none; four seeds of its drill take under 4 s | not seen again |
| N443 | on crowded cores, a planned change makes a batch or two late | [planned changes](decisions/planned-changes.md) | `CrowdedCoresTest`, for the simulator's part | partly fixed |
| N550 | a new leader let a stopping worker go with its key groups | [new leader](bugs/N550-handover-under-a-new-leader.md) | `PlannedChangesTest` | fixed |
| N551 | a move to the workers of an ended twin waited 20 s, and copied nothing ahead | [ended twin](bugs/N551-copies-to-an-ended-twin.md) | `PlannedChangesTest` | fixed |
| N552 | in a drill on half-busy cores, a freeze costs over 10 s | [freeze after a widening](bugs/N552-freeze-after-a-widening.md) | `CrowdedCoresTest` | open for a loss just before a checkpoint counts |
| N500 | a hung disk under state stopped a job for good | [lanes in a hung disk](bugs/N500-lanes-in-a-hung-disk.md) | `StateOnDiskTest` | fixed |
| N501 | a lane could pass over the batch in which a partition becomes absent | [absence passed over](bugs/N501-absence-passed-over.md) | `DueRecordsTest` | fixed |
| N502 | after an outage, large state waits 10 s for a worker that stays down | [wait after an outage](bugs/N502-wait-after-an-outage.md) | `StateOnDiskTest` | fixed |
| N503 | the owner of a hot key could be sent more than its memory | [hot owner's memory](bugs/N503-hot-owner-memory.md) | `FusingTest` | fixed |
| N470 | evicted entries kept their pages, so a heap filled | [small heaps](bugs/N470-small-heaps-still-fill.md) | `ColdStateTest`, `StateLimitTest` | fixed |
| N520 | lists and maps filled a heap before any eviction | [uncounted copies](bugs/N520-heap-full-before-any-eviction.md) | `ColdStateTest` | fixed |
| N521 | one job's broadcast table could fail another job | [tables' memory](bugs/N521-a-table-failed-another-job.md) | `TableMemoryTest` | fixed |
| N522 | many kinds of state filled a small heap | [many stores](bugs/N522-many-stores-in-a-small-heap.md) | `ColdStateTest`, `OversizedBatchTest` | fixed |
| N690 | a growing state was rewritten whole each time it doubled, and filled the disk | [checkpoints' budget](decisions/checkpoint-budget.md#a-growing-state) | `LayerPlannerTest` | fixed |
| N570 | a block that was slow to fetch or split was never published | [sinks that stood still](bugs/N570-sinks-that-stood-still.md) | `GatheringTest` | fixed |
| N571 | one throw of a sink in a large block's later instalment stopped it for good | [sinks that stood still](bugs/N570-sinks-that-stood-still.md) | `GatheringTest` | fixed |
| N572 | so did a block that was made again between two instalments | [sinks that stood still](bugs/N570-sinks-that-stood-still.md) | `GatheringTest` | fixed |
| N573 | a lost request to a busy gatherer was not repeated | [sinks that stood still](bugs/N570-sinks-that-stood-still.md) | `GatheringTest` | fixed |
| N574 | rows with large texts filled a publisher's heap | [large texts at the sink](bugs/N574-large-texts-at-the-sink.md) | `RowTableTest` | fixed |
| N575 | sparse history is slow to reach a keyed sink | [history into a keyed sink](bugs/N575-history-into-a-keyed-sink.md) | none; the order of batches asks for it | open |
| N645 | a sink took 30 to 45 s to begin while a broker was cut off | [each new client waits for the silent broker](bugs/N645-each-new-client-waits-for-the-silent-broker.md) | `FirstDialTest`, `PublishingTest` | partly fixed |
| N540 | on starved cores, the check's own producers refused half a million records | [records without an ack](bugs/N540-records-without-an-ack.md) | `checker/check` now fails on such a stall | fixed |
| N541 | a standby's lag became the cluster's, and records went in early batches | [a standby's lag](bugs/N541-a-standbys-lag-becomes-the-clusters.md) | `SlowTimeAnswerTest`, `FutureRecordsTest` | fixed |
| N615 | a held heir takes a change that its forebear may have passed | [the fence](bugs/N723-fence-in-the-cuts.md) | `HeirTest` | fixed |
| N616 | a mirror's aborted and repeated records were scored | [a mirror with other records](bugs/N616-mirror-with-other-records.md) | `MirrorTest` | fixed; what looks like sound input is an assumption |
| N630 | a job that was behind fetched its input again for each batch | [a backlog was fetched again](bugs/N630-a-backlog-was-fetched-again.md) | `ReaderMemoryTest` | fixed |
| N705 | a tombstone was a reject, and its row stayed in a table | [keys and headers](decisions/keys-and-headers.md) | `MessagesTest` | fixed |
| N706 to N710 | five faults of the status page | [status page](bugs/N706-status-page.md) | `StatusPageTest`, `BlameTest` | fixed |
| N711 | a repaired twin counted batches twice | [own counters](decisions/own-counters.md) | `TracedJobTest` | fixed |
| N660 | the refit began on too many workers, and paused to leave some out | [began too wide](bugs/N660-refit-began-too-wide.md) | `SpreadTest`, `NeedTest` | fixed |
| N675 | the leader did not hear that a lag had ended | [stale lag](bugs/N675-stale-lag.md) | none; a drill of 600 workers | fixed |
| N676 | a second twin that overflowed kept no parcels again | [overflow of kept parcels](bugs/N676-overflow-of-kept-parcels.md) | `ShuffleBackupTest` | fixed |
| N720 | a slow append made records late in a calm run | [stamped but not appended](bugs/N720-stamped-but-not-appended.md) | `StampedEndTest` | fixed on Takt's brokers |
| N721 | an archive waited for the sink, and did not say so | [waits in silence](bugs/N721-archive-waits-in-silence.md) | `ArchiveTest` | fixed |
| N722 | an heir took a change in batches that callers had seen | [answered batches](bugs/N722-heir-changes-answered-batches.md) | `AnsweredBatchesTest` | fixed |
| N723 | a forebear that runs on answers without its heir's changes | [the fence](bugs/N723-fence-in-the-cuts.md) | `AnsweredBatchesTest`, `DeedLogTest` | fixed |
| N820 | a submit from a stale replica ended the running job | [stale replica](bugs/N820-stale-replica.md) | `StaleReplicaTest` | fixed |
| N821 | N723 and N820, on a source without stored cuts | [the fence](bugs/N723-fence-in-the-cuts.md#left) | `AnsweredBatchesTest` | open |
| N970 | two replicas of an archive can each give an heir | [around the fence](bugs/N970-around-the-fence.md) | none | open |
| N971 | a forebear takes a change although a replica has given an heir | [around the fence](bugs/N970-around-the-fence.md) | none | open |
| N972 | an heir with a wrong option answers calls | [around the fence](bugs/N970-around-the-fence.md) | none | open |
| N973 | an overloaded broker without TLS took no new connections | [around the fence](bugs/N970-around-the-fence.md) | none | open |
| N724 | an archived job's upgrade never ended if its sink was not yet open | [upgrade before the sink opens](bugs/N724-upgrade-before-the-sink-opens.md) | `ArchiveTest` | fixed |
| N750 | a tombstone deleted another key's row | [tombstones and other keys](bugs/N750-tombstone-deleted-another-row.md) | `MessagesTest` | fixed |
| N751 | it still could, if an earlier release stored the row or its record had no key | [tombstones and other keys](bugs/N750-tombstone-deleted-another-row.md) | `MessagesTest` | fixed |
| N752 | a repeat after retention got 504 for ever | [repeat after retention](bugs/N752-repeat-after-retention.md) | `BatchFinderTest` | fixed |
| N753 | an unpaced batch closed before the one before it | [closing times](bugs/N753-closing-times-went-back.md) | `ClosingTimesTest` | fixed |
| N754 | a call whose target was a whole URL got 429 for ever | [whole URL](bugs/N754-call-with-a-whole-url.md) | `WebServerTest` | fixed |
| N780 | a rehearsal's made-up record hung or ended every worker | [made-up records](bugs/N780-made-up-records.md) | `RehearsalTest` | fixed, but each worker restarts once |
| N781 | a lost early cut cost a second | [pause after a lost cut](bugs/N781-pause-after-a-lost-cut.md) | `PairedJobTest` | fixed |
| N735 | after an upgrade, an heir wrote rows to the wrong topics | [other topics](bugs/N735-heir-writes-to-other-topics.md) | `ArchiveInS3Test` | fixed |
| N736 | a skip in a held heir barred every later heir | [a stuck heir](bugs/N736-stuck-heir-spoils-its-archive.md) | `HeirTest` | fixed |
| N737 | a submit from an archive's former address ended the job | [a moved archive](bugs/N737-heir-of-a-moved-archive.md) | `HeirTest` | fixed |
| N738 | a lost cluster's job held its input for good | [a lost cluster's hold](bugs/N738-lost-cluster-holds-input.md) | `HeirTest` | fixed |
| N739 | a job from a young archive was no heir | [never opened](bugs/N739-sink-that-was-never-opened.md) | `ArchiveInS3Test` | fixed |
| N691 | remedies add to an overload of the disks | [slow disks](bugs/N691-slow-disks.md) | `SlowDisksTest` | partly fixed |
| N765 | a deposed twin's committer failed the job | [deposed committer](bugs/N765-deposed-committer-fails-the-job.md) | `PairedJobTest` | fixed |
| N766 | on a crowded machine, a loss changed the twins' halves | [late again](bugs/N766-late-again.md) | `PairedJobTest` | fixed |
| N767 | on shared cores, a twin's repair makes the job late again | [late again](bugs/N766-late-again.md) | none | gone with twins |
| N740 | the heir of a cancelled job never published | [never publishes](bugs/N740-heir-never-publishes.md) | `HeirTest` | fixed |
| N810 | a short stall of a new job at a high rate mutes its producers | [a new job's quota](bugs/N810-new-job-muted-producers.md) | `ProducerQuotaTest`, `UsualBacklogTest` | fixed |
| N811 | two jobs stopped after their topic of cuts was deleted twice | [seals of a worker left out](bugs/N811-seals-of-a-worker-left-out.md) | `AgreementTest` | fixed |
| N840 | a restart hid the deletion of the idempotency keys | [deleted keys](bugs/N840-deleted-keys.md) | `AppenderTest` | fixed; the loss itself is an assumption |
| N960 | under overload, output that was not lost was made again | [busy holders](bugs/N960-busy-holders-looked-like-a-loss.md) | `PutAndGetTest` | fixed |
| N940 | with an archive, sparse history reached its sink at one batch a minute | [sparse history](bugs/N940-sparse-history-with-an-archive.md) | `ArchiveTest` | fixed |
| N900 | a job failed for memory though its state could go to disk | [failed before state gave way](bugs/N900-failed-before-state-gave-way.md) | none | open |
| N901 | under overload, `retire` had not returned after 300 s | [slow retirement](bugs/N901-slow-retirement.md) | none | open |
| N902 | a starved `takt status` said that a working metastore had no majority | [everything together](measurements/outside-check-together.md#n902) | none | open |
| N903 | under overload, a worker ended on SIGTERM and a job rebuilt its key groups | [everything together](measurements/outside-check-together.md#the-breaches-of-the-run-with-twins) | none | open |
| N904 | an upgrade paused a job with an archive for over nine minutes | [everything together](measurements/outside-check-together.md#the-breaches-of-the-run-with-twins) | none | open |

# Bugs found in c9991584

D is lost data, A a wrong answer, H a crash or hang, and B another promise. T was found by the independent tests since. Each of those ids has the prefix `R4-`, and P is [a promise](../checker/PROMISES.md). A partial fix counts as open.
A fix's tests are in its file. The column here has the tests that are expected to fail.

| id | bug | file | marked tests | state |
| --- | --- | --- | --- | --- |
| D1 | crossed addresses lost records and commits | [crossed addresses](bugs/R4-D1-crossed-addresses.md), [crossed brokers](bugs/R4-D1-crossed-brokers.md) |  | fixed |
| D2 | checkpoints starved | [checkpoints starved](bugs/R4-D2-checkpoints-starved.md) | none | open; fixed in part |
| D3 | a healthy backup could not be restored | [a restore takes what a job holds](bugs/R4-D3-a-restore-takes-what-a-job-holds.md), [archives that gave no heir](bugs/R4-D3-archives-that-gave-no-heir.md), [delete frees an archives input](bugs/R4-D3-delete-frees-an-archives-input.md) | `PartialReplicaTest` | open; fixed in part |
| D4 | a sink got no rows after an export | [sinks after an export](bugs/R4-D4-sinks-after-an-export.md) | `RestoreTest` | open; fixed in part |
| D5 | an acknowledged call was never stored | [withdrawn slot used again](bugs/R4-D5-withdrawn-slot-used-again.md) |  | fixed |
| D6 | three disks took an heir's first output | [an heirs import on one side](bugs/R4-D6-an-heirs-import-on-one-side.md) |  | fixed |
| D7 | retention took an iterative job's batch 0 | [load expired before it showed](bugs/R4-D7-load-expired-before-it-showed.md) |  | fixed |
| D8 | a topic's settings become unsafe | [settings become unsafe](bugs/R4-D8-settings-become-unsafe.md) | `RiskWatchTest` | open; fixed in part |
| D9 | a sink publishes behind a gap | [rows behind a gap](bugs/R4-D9-rows-behind-a-gap.md) | `SinkOnFailingBrokersTest` | open; fixed in part |
| D10 | a read-only folder hides lost disks | [read only folder hides lost disks](bugs/R4-D10-read-only-folder-hides-lost-disks.md) | `LostMetadataTest` | open; fixed in part |
| D11 | rows under a raised limit miss their topic | [raised limit](bugs/R4-D11-raised-limit.md) | `SinkLimitsTest` | open; fixed in part |
| D12 | `keep_hours` was confirmed and ignored | [reconnect ignores options](bugs/R4-D12-reconnect-ignores-options.md) |  | fixed |
| A1 | made-up records changed real rows | [made up records](bugs/R4-A1-made-up-records.md) |  | fixed |
| A2 | a fault moves records to other batches | [guesses closed batches](bugs/R4-A2-guesses-closed-batches.md) | `EndProofTest` | open; fixed in part |
| A3 | idempotency keys were forgotten | [keys forgotten](bugs/R4-A3-keys-forgotten.md) | none | open; fixed in part |
| A4 | a wrong heir wrote rows and answers | [an heir is the same job](bugs/R4-A4-an-heir-is-the-same-job.md) | `FingerprintTest` | open; fixed but for N972 |
| A5 | a confirmed change was not in the archive | [confirmed change not in the archive](bugs/R4-A5-confirmed-change-not-in-the-archive.md) |  | fixed |
| A6 | a follower serves aborted and deleted records | [follower serves deleted records](bugs/R4-A6-follower-serves-deleted-records.md), [aborted record](bugs/R4-A6-old-image-serves-an-aborted-record.md), [replaced copies](bugs/R4-A6-replaced-copies-fill-the-disk.md) | none | open; fixed in part |
| A7 | a table job kept the old rules | [trial of known code](bugs/R4-A7-trial-of-known-code.md) |  | fixed |
| A8 | "not stored" for a record that is scored | [not stored but scored](bugs/R4-A8-not-stored-but-scored.md) |  | fixed |
| A9 | a skip rejects another window | [skip of another window](bugs/R4-A9-skip-of-another-window.md) |  | fixed |
| A10 | tombstones are misread | [tombstones](bugs/R4-A10-tombstones.md) |  | fixed |
| A11 | a name with `_` misses its key | [leading underscore](bugs/R4-A11-leading-underscore.md) |  | fixed |
| A12 | odd CSV is misread | [csv was guessed at](bugs/R4-A12-csv-was-guessed-at.md) | `FilesTest` | open; fixed in part |
| A13 | Avro's numbers and units | [avro units and rounding](bugs/R4-A13-avro-units-and-rounding.md) | `SchemaLogTest`, `MisfitsTest` | open; fixed in part |
| A14 | files were skipped or doubled | [listing of files](bugs/R4-A14-listing-of-files.md) |  | fixed |
| A15 | a rollback resets a counter | [rollback reset a counter](bugs/R4-A15-rollback-reset-a-counter.md) |  | fixed |
| A16 | the test kit makes a record late | [test kit made a record late](bugs/R4-A16-test-kit-made-a-record-late.md) |  | fixed |
| A17 | an heir began at the wrong record of a mirror | [place in a mirror](bugs/R4-A17-place-in-a-mirror.md) | `MirrorTest` | open; fixed in part |
| A18 | another schema decodes records | [another schema](bugs/R4-A18-another-schema.md) | `SchemaLogTest` | open; fixed in part |
| A19 | what a login may not see counts as absent | [hidden topics](bugs/R4-A19-hidden-topics.md), [unreadable groups](bugs/R4-A19-unreadable-groups.md) | `SinkSuccessionTest` | open; fixed in part |
| H1 | requests ended a coordinator | [requests end a coordinator](bugs/R4-H1-requests-end-a-coordinator.md) |  | fixed |
| H2 | expired state stays on disk | [expired state stayed on disk](bugs/R4-H2-expired-state-stayed-on-disk.md) |  | fixed |
| H3 | large values, lists and tables | [large values and long lists](bugs/R4-H3-large-values-and-long-lists.md) |  | fixed |
| H4 | lineage had no bound | [lineage without a bound](bugs/R4-H4-lineage-without-a-bound.md) |  | fixed |
| H5 | job, sink and archive waited in a circle | [refill waits for its own listing](bugs/R4-H5-refill-waits-for-its-own-listing.md), [waits in a circle](bugs/R4-H5-waits-in-a-circle.md) |  | fixed |
| H6 | a warm-up or a skip failed the job | [warm up with untrue steps](bugs/R4-H6-warm-up-with-untrue-steps.md) |  | fixed |
| H7 | a job's own upgrade restarted coordinators | [trial of known code](bugs/R4-A7-trial-of-known-code.md) |  | fixed |
| H8 | a jar meets Takt's libraries | [a jars own libraries](bugs/R4-H8-a-jars-own-libraries.md) |  | fixed |
| H9 | a sink's shards deadlock | [shards deadlocked on a key](bugs/R4-H9-shards-deadlocked-on-a-key.md) |  | fixed |
| H10 | a stalled upload stopped the job | [stalled upload](bugs/R4-H10-stalled-upload.md) |  | fixed |
| H11 | a stale follower, or a sink's new topic, sticks | [sink in a topic made anew](bugs/R4-H11-sink-in-a-topic-made-anew.md) |  | fixed |
| H12 | a rollout takes a second member | [rollout took a second member](bugs/R4-H12-rollout-took-a-second-member.md) |  | fixed |
| H13 | 750 jobs depose every leader | [many jobs deposed leaders](bugs/R4-H13-many-jobs-deposed-leaders.md) | none | open; fixed in part |
| H14 | a slow heir never took over | [slow heir never wins](bugs/R4-H14-slow-heir-never-wins.md) |  | fixed |
| B1 | SIGTERM and rollouts hand nothing over | [sigterm beside an absent sink](bugs/R4-B1-sigterm-beside-an-absent-sink.md) |  | fixed |
| B2 | `reconnect` ignored options | [reconnect ignores options](bugs/R4-D12-reconnect-ignores-options.md) |  | fixed |
| B3 | `retain` of a finished job | [retain of a finished job](bugs/R4-B3-retain-of-a-finished-job.md) |  | fixed |
| B4 | slow senders, and new tokens | [slow senders and new tokens](bugs/R4-B4-slow-senders-and-new-tokens.md) |  | fixed |
| B5 | metrics in an outage | [metrics in an outage](bugs/R4-B5-metrics-in-an-outage.md) |  | fixed |
| B6 | one partition stops the others | [one partition stopped the others](bugs/R4-B6-one-partition-stopped-the-others.md) | `StalledLogTest` | open; fixed in part |
| B7 | a parameter cannot grow | [parameter cannot grow](bugs/R4-B7-parameter-cannot-grow.md) |  | fixed |
| B8 | a reason changes with the JDK | [reason changes with the jdk](bugs/R4-B8-reason-changes-with-the-jdk.md) |  | fixed |
| B9 | a sink's slow start, and a slow stop |  | none | open |
| B10 | an heir's 410 | [an heirs 410](bugs/R4-B10-an-heirs-410.md) |  | fixed |
| B11 | the status page | [the status page](bugs/R4-B11-the-status-page.md) |  | fixed |
| B12 | short objects were not rewritten | [short objects](bugs/R4-B12-short-objects.md) |  | fixed |
| B13 | a missing ACL is blamed on workers | [workers blamed for an acl](bugs/R4-B13-workers-blamed-for-an-acl.md) | `SinkLimitsTest` | open; fixed in part |
| B14 | a forgotten option gets its default | [forgotten option](bugs/R4-B14-forgotten-option.md) |  | fixed |
| T1 | new code is tried from empty state | [trial of known code](bugs/R4-A7-trial-of-known-code.md) | `TrueCallsTest` | open; fixed in part |
| T2 | a transaction shortened a range | [range behind a transaction](bugs/R4-T2-range-behind-a-transaction.md) |  | fixed |
| T3 | a job fed on its sink | [sink that is the input](bugs/R4-T3-sink-that-is-the-input.md) |  | fixed |
| T4 | a data file was taken for a note | [listing of files](bugs/R4-A14-listing-of-files.md) |  | fixed |
| T5 | two parameter files were confused | [files with one checksum](bugs/R4-T5-files-with-one-checksum.md) |  | fixed |
| T6 | an archive was split over two stores | [archive split over two stores](bugs/R4-T6-archive-split-over-two-stores.md) |  | fixed |
| T7 | an heir with an `end` spoilt the archive | [an heir with an end](bugs/R4-T7-an-heir-with-an-end.md) |  | fixed |
| T8 | the old sink passed for a new one | [old sink taken for new](bugs/R4-T8-old-sink-taken-for-new.md) |  | fixed |
| T9 | an export forgot the sink's key | [old sink taken for new](bugs/R4-T8-old-sink-taken-for-new.md) |  | fixed |
| T10 | a decoder's secret was dropped | [reconnect ignores options](bugs/R4-D12-reconnect-ignores-options.md) |  | fixed |
| T11 | any mirror passed for an expired partition | [place in a mirror](bugs/R4-A17-place-in-a-mirror.md) |  | fixed |
| T12 | a mirror drops a skip | [mirror drops a skip](bugs/R4-T12-mirror-drops-a-skip.md) | `SkipInMirrorTest` | refused |
| T13 | a call before the start is never scored | [call before the start](bugs/R4-T13-call-before-the-start.md) | `BeginningTest` | open; fixed in part |
| T14 | another cluster at the sink's address | [other kafka at the sinks address](bugs/R4-T14-other-kafka-at-the-sinks-address.md) |  | fixed |
| T15 | another cluster at the cuts' address | [other kafka at the cuts address](bugs/R4-T15-other-kafka-at-the-cuts-address.md) | `UnknownCutsTest` | open; fixed in part |
| T16 | a broker's clock empties the sink | [one brokers clock empties the sink](bugs/R4-T16-one-brokers-clock-empties-the-sink.md) |  | fixed |
| T17 | `Gateway` tries only dead connections | [gateway tries only dead connections](bugs/R4-T17-gateway-tries-only-dead-connections.md) |  | fixed |
| T18 | purged keys went unnoticed | [purged keys](bugs/R4-T18-purged-keys.md) | `KeyLifetimeTest` | open; fixed in part |
| T19 | `Gateway` gives up on 429 | [gateway gives up on 429](bugs/R4-T19-gateway-gives-up-on-429.md) |  | fixed |
| T20 | a window after a union | [window after a union](bugs/R4-T20-window-after-a-union.md) |  | fixed |
| T21 | an added source is cut short | [added source is cut short](bugs/R4-T21-added-source-is-cut-short.md) |  | fixed |
| T22 | a skip of an iterated aggregate | [skip of an iterated aggregate](bugs/R4-T22-skip-of-an-iterated-aggregate.md) |  | fixed |
| T23 | mini-batches escape the limit on rejects | [mini batches escape the reject limit](bugs/R4-T23-mini-batches-escape-the-reject-limit.md) |  | fixed |
| T24 | an iterative job's state reads as null | [state of an iterative job is null](bugs/R4-T24-state-of-an-iterative-job-is-null.md) |  | fixed |
| T25 | two jobs split the sinks | [two jobs split the sinks](bugs/R4-T25-two-jobs-split-the-sinks.md) | `SinkLossTest` | open; fixed in part |
| T26 | a restore revives a token | [restore brings a token back](bugs/R4-T26-restore-brings-a-token-back.md) | `RestoredTokensTest` | open |
| T27 | a sink gets another registry | [sink reconnects to another registry](bugs/R4-T27-sink-reconnects-to-another-registry.md) | `SchemaIdsTest` | open; fixed in part |
| T28 | an ended range needs later records | [ended range needs later records](bugs/R4-T28-ended-range-needs-later-records.md) | `SealedRangeTest` | open; fixed in part |
| T29 | a stopped job's archive took a wrong heir | [wrong heir of a stopped job](bugs/R4-T29-wrong-heir-of-a-stopped-job.md) |  | fixed |
| T30 | a moved archive held input for ever | [moved archive holds input](bugs/R4-T30-moved-archive-holds-input.md) |  | fixed |
| T31 | a repeated request deleted a later job | [repeated deletion](bugs/R4-T31-repeated-deletion.md) |  | fixed |
| T32 | two long lists failed the job | [two long lists](bugs/R4-T32-two-long-lists.md) |  | fixed |
| T33 | a jar borrows a node's library | [borrowed library](bugs/R4-T33-borrowed-library.md) |  | fixed |
| T34 | a failed restore spoilt an archive | [failed restore spoils an archive](bugs/R4-T34-failed-restore-spoils-an-archive.md) | `SameJobTest` | open; fixed in part |
| T35 | `stop` returns before the archive has it | [stop before the archive](bugs/R4-T35-stop-before-the-archive.md) |  | fixed |
| T36 | no change without the topic of cuts | [no change without cuts](bugs/R4-T36-no-change-without-cuts.md) | `DeedLogTest` | open; fixed in part |
| T37 | a repeated submit after a deletion | [repeated submit after deletion](bugs/R4-T37-repeated-submit-after-deletion.md) |  | fixed |
| T38 | a slow broker returns and leads | [slow broker returns](bugs/R4-T38-slow-broker-returns.md) |  | fixed |
| T39 | a new partition has no proof | [added partition has no proof](bugs/R4-T39-added-partition-has-no-proof.md) | `NewPartitionTest` | open; fixed in part |
| T40 | a job's own upgrade rejects sound input | [own upgrade rejects sound input](bugs/R4-T40-own-upgrade-rejects-sound-input.md) | `MisfitsTest`, marked as A13 | open; fixed in part |
| T41 | two stray quotes hide the rows between | [two stray quotes](bugs/R4-T41-two-stray-quotes.md) | `FilesTest` | open; fixed in part |
| T42 | an heir's sink gets another registry | [heir with another registry](bugs/R4-T42-heir-with-another-registry.md) | `SchemaIdsTest` | open; fixed in part |
| T43 | `accept_cluster` on a mirror fails the job | [accepted mirror fails the job](bugs/R4-T43-accepted-mirror-fails-the-job.md) | `SinkHomeTest` | open; fixed in part |
| T44 | any `accept_gaps` waived old rows | [options accept too much](bugs/R4-T44-options-accept-too-much.md) |  | fixed |
| T45 | one follower out of reach stopped a job | [only follower out of reach](bugs/R4-T45-only-follower-out-of-reach.md) |  | fixed |
| T46 | a job lost the rules that it had kept | [kept rules were lost](bugs/R4-T46-kept-rules-were-lost.md) |  | fixed |
| T47 | a conditional write met its own first try | [a write met itself](bugs/R4-T47-a-write-met-itself.md) |  | fixed |
| T48 | a sound record was blamed for a hang | [a sound record blamed for its block](bugs/R4-T48-a-sound-record-blamed-for-its-block.md) | `ActivityTest` | open; fixed in part |
| T49 | a repeat was refused, and its change applied | [a repeat was told unchanged](bugs/R4-T49-a-repeat-was-told-unchanged.md) |  | fixed |
| T50 | keys moved in a topic that was made anew | [keys move in a topic made anew](bugs/R4-T50-keys-move-in-a-topic-made-anew.md) |  | fixed |
| T51 | a job's own upgrade never came | [own upgrade never came](bugs/R4-T51-own-upgrade-never-came.md) |  | fixed |
| T52 | a range read past its end | [range reads past its end](bugs/R4-T52-range-reads-past-its-end.md) |  | fixed |
| T53 | a file with an underscore was skipped | [underscore hid a file](bugs/R4-T53-underscore-hid-a-file.md) |  | fixed |
| T54 | `helm rollback` waits for a broken pod | [helm rollback waits](bugs/R4-T54-helm-rollback-waits.md) | none | open |
| T55 | a record full of values left no remedy | [a full record leaves no remedy](bugs/R4-T55-a-full-record-leaves-no-remedy.md) | `FullHistoryTest` | open; fixed in part |
| T56 | an unopened sink takes another format | [an unopened sink takes another format](bugs/R4-T56-an-unopened-sink-takes-another-format.md) |  | fixed |
| T57 | many key groups stalled a move | [many key groups stall a move](bugs/R4-T57-many-key-groups-stall-a-move.md) |  | fixed |
| T58 | a new secret ended the coordinators | [callers end coordinators](bugs/R4-T58-callers-end-coordinators-after-a-new-secret.md) | `NewSecretTest` | open; fixed in part |
| T59 | an absent sink hid lost cuts | [absent sink hides lost cuts](bugs/R4-T59-absent-sink-hides-lost-cuts.md) | `UnknownCutsTest` | open; fixed in part |
| T60 | compaction filled a broker's disk | [compaction fills the disk](bugs/R4-T60-compaction-fills-the-disk.md) |  | fixed |
| T61 | a sink on Takt's own topic | [a sink on takts own topic](bugs/R4-T61-a-sink-on-takts-own-topic.md) |  | fixed |
| T62 | `start=TIME` begins at a wrong stamp | [a start at a wrong stamp](bugs/R4-T62-a-start-at-a-wrong-stamp.md) |  | no bug |
| T63 | a float was rounded twice | [a float rounded twice](bugs/R4-T63-a-float-rounded-twice.md) |  | fixed |
| T64 | 404 for a repeated delete and an overtaken read | [404 for what is gone](bugs/R4-T64-404-for-what-is-gone.md) |  | fixed |
| T65 | a sound join of large records stalled its workers | [a slow pair stalled the loop](bugs/R4-T65-a-slow-pair-stalled-the-loop.md) |  | fixed |
| T66 | one skip slowed a join for good | [a skip slowed a join](bugs/R4-T66-a-skip-slowed-a-join.md) | none | open; fixed in part |
| T67 | a deleted topic ended a sink's checks | [a deleted topic blinded the checks](bugs/R4-T67-a-deleted-topic-blinded-the-checks.md) |  | fixed |
| T68 | an old jar read Protobuf's `id` for `_id` | [protobuf read the first rival](bugs/R4-T68-protobuf-read-the-first-rival.md) |  | fixed |
| T69 | no heir in topics that were just made anew | [no heir in topics made anew](bugs/R4-T69-no-heir-in-topics-made-anew.md) | none | open |
| T70 | a retiring worker's hung disk stopped a job | [retiring workers hung disk](bugs/R4-T70-retiring-workers-hung-disk.md) |  | fixed |
| T71 | one host's hung disk stopped a job | [one hosts hung disk](bugs/R4-T71-one-hosts-hung-disk.md) |  | fixed |
| T72 | a waiting compaction blocks writes | [waiting compaction](bugs/R4-T72-waiting-compaction.md) | none | open |
| P47 | an upgrade of functions alone pauses some jobs | [the manual](../docs/writing-jobs.md#upgrades) | `LiveUpgradeTest` | open |
| | a request for sections was lost on a dead link | [sections](bugs/R4-lost-request-for-sections.md) | | fixed |
| | a `set` just after a stop was refused | [set after a stop](bugs/R4-set-refused-just-after-a-stop.md) | | fixed |

## What c9991584 had admitted

These rows replace the state that the tables above give. U names what only its journal or manual had told.

| id | what happens | state |
| --- | --- | --- |
| L1 | All metastore members are put back from copies under 2 to 10 s old. | [no fix possible](bugs/R4-L1-L7-losses-without-a-fix.md) |
| U1 | Older copies pass too, for a worker that starts only after 16 more leaders. | [fixed](bugs/R4-U1-forgotten-leaders.md) |
| E8 | Acknowledged input is lost in silence if one acknowledging broker's disk is emptied and the other gets an old image. | [no fix possible](bugs/R4-L1-L7-losses-without-a-fix.md) |
| E9 | State or output is gone though the input is whole: four disks take both sides of a job older than its retention, or five take the lineage. | open after [four attempts](bugs/R4-E9-four-disks.md) |
| K1 | After the upgrade from 721f7938, three lost disks can still destroy a job's state until repair has moved its checkpoints. | [no fix possible](bugs/R4-L1-L7-losses-without-a-fix.md) |
| N125 | Three lost disks usually make output of 0dc1a56 unreadable for good. | open |
| E4 | Rows that a Kafka sink loses do not come again once they are past `--retain`, even if the input is whole. | open after [an attempt](bugs/R4-E9-E4-whole-input.md) |
| U2 | A gap in the middle of a sink's partition is found only by a background reading, while later rows go on being published. | open; fixed in part with D9 |
| L12, K11 | A loss of sink rows that 0dc1a56 wrote, or that an old export does not account for, is missed unless it hits the last record batch. | fixed with T44; where nothing was stored, [no fix possible](bugs/R4-L1-L7-losses-without-a-fix.md) |
| N35 | A sink's partition loses all rows of ef2796fd, and another producer's batch ends at the same offset. | [fixed](bugs/R4-N35-rows-that-may-have-expired.md) |
| N187, N189 | One broker serves a compacted topic that was damaged before the upgrade: wrong values, missing keys, wrong offsets. | open; [fixed in part](bugs/R4-N187-compacted-copies-are-compared.md) |
| L7 | Rot in a metastore member's very last record is taken for a torn write and cut. | [no fix possible](bugs/R4-L1-L7-losses-without-a-fix.md) |
| U3 | A topic's safe settings were checked only at the submit. A sink still publishes into an unsafe topic if its first check fails or takes over 5 s. | open; [fixed in part](bugs/R4-U3-sink-settings-become-unsafe.md) |
| U4 | A row over `max.message.bytes` never reaches its topic; only 256 bytes go to the rejects. | an added output is fixed for Kafka, and open for a jar's sink; for a large row, [no fix possible](bugs/R4-U4-rows-that-reach-no-topic.md) |
| K4 | An application's group whose name starts with `takt-`, and has no offset yet, can get the job's offsets and so skip its input. | open; [fixed in part](bugs/R4-K4-group-without-an-offset.md) |
| N214 | After a restore without an archive, some batches are in neither the old nor the new sink. | open |
| K6, N720 | With the defaults (`LogAppendTime`), records go to other batches than in a calm run, which changes decisions (promise 1). | open; fixed in part with A2 |
| W16, N242 | The same on a topic with producers' timestamps, which is Kafka's default: a broker's freeze, a job that is down, a stamp from the future, or a new partition's first second. | [no fix possible](bugs/R4-W16-what-no-log-tells.md) |
| E7 | An idempotent librdkafka producer's records are stored and scored twice after a timeout or refusal, or a change of leader on stock Kafka. | [no fix possible](bugs/R4-W16-what-no-log-tells.md) |
| U5 | A repeat with the same `Idempotency-Key` is scored twice, in silence, once the key is forgotten: after 40 minutes at 1,000 calls a second, and 8 at 20,000. | fixed with A3 |
| N840 | Keys are also forgotten without notice if both `takt-requests-*` and `takt-keys-*` are deleted, or after a restart if Takt could not create the second. | open |
| N780 | By default a new Kafka job's functions are called with made-up records. | fixed with A1 |
| N972 | An heir with a wrong `--option` answers calls before its digests are compared: 134 of 677 keys got a second answer. | open; fixed in part with A4 |
| N970, N971 | Two replicas of an archive each give a running heir. | [N970](bugs/R4-N970-the-first-deed-decides.md) and [N971](bugs/R4-N971-a-change-counts-with-its-deed.md) are fixed; the rest is U6 |
| N821 | On a source without stored cuts, an old cluster commits other rows than its heir, and a stale replica can end the running job. | [open](bugs/R4-N821-no-fence-without-cuts.md) |
| U6 | The fence has holes on Kafka too. | open; [fixed in part](bugs/R4-U6-holes-in-the-fence.md) |
| U7 | A deposed broker that still answers for `TOPIC._claims` can hide the heir's claim, so the old job goes on publishing. | [fixed](bugs/R4-U7-hidden-claim-and-accepted-loss.md) |
| N616 | A job that goes on in a mirror scores aborted or repeated records if they come after the submit, lie beyond 512 MiB, or cannot be told. | [no fix possible](bugs/R4-W16-what-no-log-tells.md) |
| K2 | A user's `Sink` with several shards gets one key's rows in different shards, so in no order. | open; [fixed in part](bugs/R4-K2-shards-take-turns.md) |
| K10 | Two running copies of one cluster that keep level both fill a user's `Sink`. | open |
| K3 | Sound records miss their windows if their partition is silent for the idle time (10 s by default) beside a busy one, as with long transactions: 63 of 750 in one run. | [no fix possible](bugs/R4-W16-what-no-log-tells.md) |
| W9 | Wrong timestamps at the start of old data, or a long run of them, move the watermark for good. | [no fix possible](bugs/R4-W16-what-no-log-tells.md) |
| K5, N81 | An outage that shows as `IllegalArgumentException` or `NullPointerException` rejects sound records for good, up to 1% of the input. | [open](bugs/R4-K5-outage-that-looks-like-poison.md) |
| N751 | A tombstone leaves its row in a broadcast table if an earlier release stored the row, or its record had no key or another one. | [open](bugs/R4-N751-tombstone-of-an-unknown-row.md) |
| E3 | A range puts a record in another batch than the live job, if no job had cut it at the range's submit. | open; [fixed in part](bugs/R4-E3-uncut-records-of-a-range.md) |
| E1 | A backfill makes other batches than the live job, unrefused, once the cuts and the groups `takt-reached-*` are deleted or have expired. | open; [fixed in part](bugs/R4-E1-traces-expire.md) |
| K12 | A job from an export of 0dc1a56 or ef2796fd moves keys to other partitions if the sink's topic has grown. | [fixed](bugs/R4-K12-keys-after-an-old-export.md), where the count can be found |
| N120, N221, W13 | Leftovers of old releases: a first batch comes twice after a backup of 0dc1a56 is restored; a reader gets stale rows if the metastore was restored under ef2796fd; workers read differing copies of a file beyond its first GiB. | open |
| N370 | A sink's timestamps are out of order across partitions by up to 93 ms, and fall within one after a clock was over a minute ahead. | open |
| C3, N85 | A job that kills its process without a trace can end every worker. | open |
| N900 | A job that catches up in a small heap fails for memory, though its state could go to disk. | open; its likely cause is fixed with H3 |
| N521 | A job whose broadcast table fits the heap once, but not three times, runs until its first recovery and then fails (800,000 rows in 400 MB). | fixed with H3 |
| N184 | A batch that sends one worker over 1,023 MiB, or whose rows or due windows do not fit, fails the job. | open |
| N904 | An upgrade paused a job with an archive for over nine minutes. | fixed with H5; shown in the simulator |
| U8 | A job with an archive stands still for as long as the store is away, if that happens at its start or within a change. | open |
| U9 | If a job was held at a bad record when its cluster was lost, its heir refuses the skip, until `accept=other_answers`. | open |
| N203 | One bad record that a join has kept, and whose exception holds the batch, stops the job again with each partner. | open; [fixed in part](bugs/R4-N203-skip-of-a-kept-record.md) |
| N901 | `retire` had not returned after 300 s on overloaded workers, in both full runs. | [fixed](bugs/R4-N901-repair-gave-way-for-good.md) |
| N271 | Once any block is lost everywhere, no worker that is down can be retired without `--force`, which checks nothing. | open |
| N1 | With one of two hosts down, jobs stop after 45 minutes with 24 partitions, and 6 with 300. | open |
| E18 | A restarted metastore member waits while another of three is down, so nothing commits. | open |
| P55, L1 | The upgrade from 721f7938 stops all nodes, for the second release in a row. | over, since the last two upgrades go one node at a time |
| N973 | An overloaded broker without TLS took no new connection for minutes. | open; [its likely cause is fixed](bugs/R4-N973-overloaded-broker-took-no-connection.md) |
| N58 | Starved brokers can lose their quorum and turn all clients away. | open; [fixed in part](bugs/R4-N58-starved-brokers-lost-their-quorum.md) |
| N78, N9 | Brokers that need over 2 s for a request other than a fetch, or 5 s for a handshake, count as away. | [fixed](bugs/R4-N78-slow-brokers.md) |
| U10 | librdkafka 2.0 can stall a partition for minutes after quick changes of leader, or give up for good when brokers crash. | open |
| N181 | One classic consumer group that never settles stops the trimming of every topic on which it has no offset. | [fixed](bugs/R4-N181-unsettled-group-stopped-trimming.md) |
| N811 | After the topic of cuts is deleted, a job fails if it is over 150 batches behind another, or if that one stays silent. | open |
| K13, K14 | On Redpanda a job fails at the first transaction's gap, and a sink is refused, until risks are accepted. | open |
| U11 | Lost output is not made again if a second copy of the state does not fit in 70% of the heaps. | open |
| C13 | With producers' timestamps, a lone job with a fast clock makes later jobs wait until that time, up to 27 hours. | [no fix possible](bugs/R4-W16-what-no-log-tells.md) |
| C9 | A call of a user's `LogSink` that never returns holds that sink up for good, and the status does not say why. | [fixed](bugs/R4-C9-a-call-that-never-returns.md) |
| N246 | `rollback` is refused after two upgrades of a job that does not run. | open; [fixed in part](bugs/R4-N246-rollback-after-two-upgrades.md) |
| U12 | Whoever has the secret runs any code on every node. | open |
| N310 | A decoder's password that is not marked `secret.`, and has a name such as `pin`, leaves a digest in exports, against which guesses can be tried. | open; [fixed in part](bugs/R4-N310-password-of-any-name.md) |
| U13 | With your own ZooKeeper, the ACL's password is sent in clear unless you set TLS, and the cluster's secret can never be changed. | open |
| U14 | Nodes trust any certificate of the cluster's authority, for twenty years. | open |
| U15 | A coordinator that has lost the metastore goes on serving `/metrics` to a token that has been revoked since (P69). | open |
| G1 | Without any secret, 512 connections push out a true peer's handshake at a metastore member, or from that peer's address at a broker. | open |
| G2 | Off Linux, a broker without TLS serves every local user. | open |
| U16 | Promise 5 is missed at 4 million events a second on hundreds of machines. | open |
| U17 | From Kafka to Kafka no run on many machines keeps 400 ms: p99 is 2.2 s on 100 and 4.1 s on 8 large ones. | open |
| U18 | With batches of 10 to 20 ms, which the gateway's page advises, a sink of several partitions under heavy load falls 5 to 18 s behind, and hardly catches up. | open |
| G6 | Catching up takes over 10 s on a busy cluster, or with a long backlog. | open |
| U19 | Takt's own remedies deepen a backlog: moves and an eviction cost 10 of 17 s on 462 workers. | open |
| N767 | A twin's repair makes the running twin late again on shared cores. | gone with twins |
| G7 | Answers take up to 1.4 s after a node returns, and up to 0.7 s now and then with twins and no fault. | open |
| N903 | On SIGTERM, while the leader changes under load, a worker exits with 0 before it has handed over, and key groups are rebuilt (P62). | open; its likely cause is fixed with B1 |
| N645 | A sink takes 45 s or more to begin while a broker is cut off. | open |
| N248, N780 | A new Kafka job is late for 2 s, or much longer if it is not rehearsed. | N780 is fixed with A1, and N248 open |
| W16, C19 | A frozen broker holds a job with producers' timestamps for 35 s, and again for each new worker. | open |
| N691 | A slow disk under state gets workers left out and key groups moved, which costs more (38 s in one run). | open; [fixed in part](bugs/R4-N691-the-first-disk-to-stall.md) |
| N443 | A planned change makes batches late on crowded cores. | open |
| S3, N575 | Millions of windows that close at once delay a batch by 0.5 s. | open |
| U20 | 64 workers on 32 cores with `--spread all` are 47 s behind. With the defaults, p99 is 453 ms. | open |
| U21 | Calls for decisions miss their 100 ms beside a million records a second, and a gateway that starts delays calls by 2 s. | open |
| U22 | One job's backlog slows all producers of Takt's brokers, on every topic, down to 128 KiB/s. | [fixed](bugs/R4-U22-one-backlog-slowed-every-topic.md) |
| U23 | An iterative job's recovery or upgrade replays its iterations, and each fault begins that anew: 4 to 9.5 minutes were seen, with every stop refused. | open; [partly mended](bugs/R6-U23-refit-replays-grew.md) |
| C4 | With a huge batch, `stop` took 43 and 49 s where its script allows 30. | open |
| E10 | Kafka consumers can see a batch in part, even within one partition. | open |
| N902 | A starved `takt status` says that a working metastore has no majority. | [fixed](bugs/R4-N902-a-starved-status.md) |
| U24 | The same key and body get 422 from `/v1/decide` after ingest, if the body has spaces around it. | [fixed](bugs/R4-U24-spaces-around-a-body.md) |
| U25 | The unpaced rate is a tenth below that of 721f7938, and 13 to 15% in paired runs. | open |
| U26 | Up to 270,000 records were late on eight large workers, though brokers stamped them. | suspected; not tried again |
| U27 | A broker's freeze of 6 s moved 5,059 rows and changed a decision, after W16's fix. | suspected; not tried again |
| U28 | With twins on few cores, p99 was 56 s before any fault, and catch-ups took 164 s. | suspected; not tried again |
| U29 | A killed broker made twins late for 28 s, on 721f7938. | suspected; not tried again |
| N811 | Two jobs failed after the topic of cuts was deleted twice. | suspected; not tried again |
| N451 | 235,306 records were in batches before their turn. | suspected; not tried again |
| U30 | Two checkpoints never counted before a job lost its state, after a retirement. | suspected; not tried again |
| N210 | One of 34 submits beside a frozen broker timed out. | suspected; not tried again |
| N78 | A worker was left out with no reason, soon after another came back, in two runs. | suspected; not tried again |
| N137 | A broker was not ready after 93 s, after damage and a kill. | suspected; not tried again |
| U31 | A read did not end in 180 s while its output was made again. | suspected; not tried again |
| N442, N676 | Ten frozen of 100 simulated workers once cost 10.4 s. | suspected; not tried again |
| U32 | An old cluster that wakes takes its pause for silent brokers, and moves the leads of its heir's sink. | suspected; not tried again |
| U33 | Never run: `checker/check --together` to its end; `--made-by` on the last builds; the outside check on stock Kafka since 653a308b; AWS's S3; Redpanda; Kafka 4.5; a real kubelet; an interrupted import from an archive; a full disk under spilled state from outside. | suspected; not tried again |

# Bugs found in 2b5a7ad3

X is lost data or a wrong answer, and Y a stop. The other ids are those above, whose state these rows replace. A fix's tests are in its file.
[The limits that are no bugs](decisions/R5-what-is-no-bug.md) are K6, R4-A2, W16, N242, N840, R4-D9, U2, E4, E9, N4, K4, E10, N370, R4-D11, R4-A18, N751 and K5. R4-A4, N125, N120 and N221 are harm that earlier releases have done, and are in the changelog.

| id | bug | file | state |
| --- | --- | --- | --- |
| X1, X5 | two jobs filled one topic, or a cutover lost or repeated rows | [jobs on one sink](bugs/R5-X1-jobs-on-one-sink.md) | refused; open across clusters and for jobs of earlier releases |
| X2, N214, X4 | `delete` dropped rows that no sink had, and `rollback` erased state | [delete drops unpublished rows](bugs/R5-X2-delete-drops-unpublished-rows.md) | refused |
| X3 | grown brokers kept one replica | [grown brokers keep one replica](bugs/R5-X3-grown-brokers-keep-one-replica.md) | fixed; added brokers do not vote |
| X6 | Takt rejected values that it wrote | [values that takt writes](bugs/R5-X6-values-that-takt-writes.md) | fixed |
| X7 | the watermark passed a silent source; a topic overtook a file of history; the manual advised long batches | [silent source beside history](bugs/R5-X7-silent-source-beside-history.md) | fixed |
| X8, U4, R4-D4 | rows or outputs had nowhere to go | [rows with nowhere to go](bugs/R5-U4-rows-with-nowhere-to-go.md) | fixed or refused |
| X9, R4-T41 | CSV with two readings | [csv with two readings](bugs/R5-X9-csv-with-two-readings.md) | refused |
| X10, Y2, Y5 | a jar's version, its native libraries, and a chosen collector | [jars libraries and the launcher](bugs/R5-Y2-jars-libraries-and-the-launcher.md) | fixed |
| Y1 | an added output halted the sink | [added output halts the sink](bugs/R5-Y1-added-output-halts-the-sink.md) | fixed |
| Y3 | a registry's limit stopped a job | [a registry limits its rate](bugs/R5-Y3-a-registry-limits-its-rate.md) | fixed |
| Y4 | an idle job listed every producer | [idle job lists every producer](bugs/R5-Y4-idle-job-lists-every-producer.md) | fixed while the job is idle |
| R4-T59, R4-T15, U6, E1, N811, R4-T36 | cuts were treated as a cache | [cuts are input](bugs/R5-T59-cuts-are-input.md) | refused |
| E3 | a range ended in uncut records | [a range seals its end](bugs/R5-E3-a-range-seals-its-end.md) | fixed |
| R4-T39 | a partition was added beside a capped one | [capped batches wait for a count](bugs/R5-T39-capped-batches-wait-for-a-count.md) | fixed |
| R4-A2 | a wait for a quiet leader named no remedy | [quiet leader](bugs/R5-A2-quiet-leader.md) | fixed |
| U3, R4-T27, R4-T42, R4-A19 | a sink took what it had not checked for safe | [what a sink did not check](bugs/R5-U3-what-a-sink-did-not-check.md) | fixed or refused |
| R4-D8 | settings could be weakened | [settings cannot be weakened](bugs/R5-D8-settings-cannot-be-weakened.md) | refused on Takt's brokers |
| R4-D10 | brokers served without their note | [no note no service](bugs/R5-D10-no-note-no-service.md) | refused |
| L7 | rot passed for a tear | [rot is no tear](bugs/R5-L7-rot-is-no-tear.md) | refused |
| N187, N189, R4-A6, R4-T72 | copies in doubt were served | [copies in doubt are not served](bugs/R5-N187-copies-in-doubt-are-not-served.md), [seams in a compacted log](bugs/R6-A6-seams-in-a-compacted-log.md) | refused |
| R4-A17, R4-T12, N821, N972 | restores promised more than they could prove | [restores prove or refuse](bugs/R5-A17-restores-prove-or-refuse.md) | refused |
| R4-T18, R4-A19 | unknown keys counted as absent | [keys unknown is not absent](bugs/R5-T18-keys-unknown-is-not-absent.md) | fixed |
| R4-T1, N203 | new code was tried on untrue state, and an upgrade ended a skip | [trial of the first stage](bugs/R5-T1-trial-of-the-first-stage.md) | fixed; [all stages are tried](decisions/trials.md) on true state |
| K10, K2 | a cluster's copies both filled a `Sink`, and shards kept no order | [copies and turns](bugs/R5-K10-copies-and-turns.md) | fixed |
| R4-T40, R4-A13, R4-A18 | a time's unit could change | [units in the pin](bugs/R5-T40-units-in-the-pin.md) | fixed |
| R4-A12, R4-A13 | old jars kept tolerant rules | [tolerant jars](bugs/R5-A12-tolerant-jars.md) | fixed |
| W13 | files without checksums were trusted | [values that takt writes](bugs/R5-X6-values-that-takt-writes.md) | refused |
| U8 | a store that failed in a change stopped the job | [withdrawing a change](bugs/R5-U8-withdrawing-a-change.md) | fixed for values and skips; a copy of a change in doubt is refused |
| R4-T55 | regular updates were refused | [old values move to blocks](bugs/R5-T55-old-values-move-to-blocks.md) | fixed |
| N900 | a catch-up failed for memory | [one batch at a time](bugs/R5-N900-one-batch-at-a-time.md) | fixed for paced jobs |
|  | checkpoints piled up | [checkpoints piled up](bugs/R5-checkpoints-piled-up.md) | fixed |
|  | records were logged | [records in logs](bugs/R5-records-in-logs.md) | fixed |
|  | a test of S3 failed by chance | [s3 test failed by chance](bugs/R5-s3-test-failed-by-chance.md) | fixed |
| R4-A18 | a lagging registry brought a reused id's old schema back | [lagging registry](bugs/R5-lagging-registry-and-reused-id.md) | fixed; behind a balancer the job waits |
| U14 | Kafka clients held a node's key | [client certificates](decisions/client-certificates.md) | fixed; rotation still stops all nodes |
|  | a job whose watermark came of an upgrade took no other code | [trial of a later watermark](bugs/R5-trial-of-a-later-watermark.md) | fixed |
|  | a backfill passed partly deleted cuts, or an id with two schemas; `12.000` beside `1.200.000` was twelve | [three fixes' remainders](bugs/R5-what-a-second-look-at-three-fixes-found.md) | refused |
|  | a shadow that was far behind missed values | [a shadow missed values](bugs/R5-a-shadow-missed-values.md) | fixed |
|  | a shadow took history from before its live job as new | [history before the live job](bugs/R5-history-before-the-live-job.md) | refused |
|  | a new leader never took a job on | [a job was not taken on](bugs/R5-a-job-was-not-taken-on.md) | fixed |
|  | a test of ranges timed out by chance | [a producer outran a new partition](bugs/R5-a-producer-outran-a-new-partition.md) | fixed |
|  | with pairs, a wrong guess of a cut failed a sound job as impure | [a split under another basis](bugs/R6-a-split-under-another-basis.md) | fixed |
|  | with pairs, the log could have a batch twice, and a sink stopped at it | [a manifest sealed twice](bugs/R6-a-manifest-sealed-twice.md) | fixed |
|  | with pairs, the old code's state outlasted an upgrade | [old code's state](bugs/R6-old-code-state-after-an-upgrade.md) | fixed |
|  | with pairs, a sink got a batch's rows in a wrong order | [a wrong guesser's block](bugs/R6-a-wrong-guessers-block.md) | fixed |
|  | with pairs, checkpoints stopped after late news | [an order that was carried out](bugs/R6-an-order-that-was-carried-out.md) | fixed |
|  | with pairs, a promotion broke the job's supervisor | [too few lanes](bugs/R6-a-place-with-too-few-lanes.md) | fixed |
|  | a shard waited for shard 0 without end; a refusal called a running job ended | [two words on sinks](bugs/R6-two-words-on-sinks.md) | fixed |
|  | a backlog with wrong guesses of cuts never committed | [a backlog of wrong guesses](bugs/R6-a-backlog-of-wrong-guesses.md) | fixed |
|  | a leader that sat out told a consumer an end without rows of earlier batches | [a former leader names an old end](bugs/R6-former-leader-names-an-old-end.md) | fixed |
|  | new values kept a rebuild from ending; a deposed leader reported a defect | [two races of the leader](bugs/R6-two-races-of-the-leader.md) | fixed |
|  | with pairs, an idle topic failed attempts | [idle partitions part a pair](bugs/R6-idle-partitions-part-a-pair.md) | fixed |
|  | brokers' stamps were 60 ms apart | [brokers' clocks apart](bugs/R6-brokers-clocks-apart.md) | fixed |
|  | with pairs, a member could join with state of later batches | [a second copy passes for a snapshot](bugs/R6-a-second-copy-passes-for-a-snapshot.md) | fixed |
|  | a job that had a few more workers than places got no pairs for minutes | [one worker too many for pairs](bugs/R6-one-worker-too-many-for-pairs.md) | fixed |
|  | one sample of load had a worker left out in a backlog | [one sample convicts](bugs/R6-one-sample-convicts-in-a-backlog.md) | fixed |
|  | lineage and a jar lost all five copies, since repair never reached them | [repair never reached a jar](bugs/R6-repair-never-reached-a-jar.md) | fixed |
| R6-V1 | with pairs, no spare replaces a member that stutters | [a member that stutters stays](bugs/R6-V1-a-member-that-stutters-stays.md) | fixed |
|  | repair stayed at 2 MB a second while commits were slow | [repair gives way for good](bugs/R6-repair-gives-way-for-good.md) | fixed |
|  | the status could leave a sink's slow writes untold for 10 s more | [slow writes go untold](bugs/R6-slow-writes-go-untold.md) | fixed |
|  | a leader of 0.5.0 refused the new `submit --from` | [new commands on an old leader](bugs/R6-new-commands-on-an-old-leader.md) | fixed |
|  | a long gap in the input stalled the members of pairs | [a long gap stalls pairs](bugs/R6-a-long-gap-stalls-pairs.md) | fixed |
