# A newcomer's reading

A model that had not seen the project read 1ad32f4c. It began at the README, and used the manual and the code's comments, but neither the journal nor the history.
Nothing was run. It read the classes at the turning points, and only the comments of many others. It took the path inside a lane, the block store and the load of a checkpoint from the walk, unchecked.

**Verdict.** The restore could be followed, though the walk named one wrong class and hid the order of two steps. The batch could be followed from the walk only without pairs, and only up to the request to the broker.
Pairs, the Kafka source and the broker took folder listings and searches. Once a class was found, its comment nearly always said enough.

## A batch with pairs, into Takt's brokers

Classes with a star were not in the walk.

| Part | Classes, in order |
| --- | --- |
| close | `BatchSchedule`, `StationChain`, `Station` |
| read | `LaneInput`, `KafkaReader`\*, `SealKeeper`\*, `EarlyCut`\*, `Basis`\* |
| shuffle | `MarkedEntrance`, `RangeShuffle`, `FrameTransport`, `Peers`\*, `PartnerRelay`\*, `RangeFrames`\* |
| store | `PartnerCheck`\*, `RangeOutput`, `PairedOutput`\*, `PendingPuts`, `PartnerLink`\*, `PendingCuts`, `ReceiptTree` |
| commit | `Committer`, `ManifestMaker`, `LogWriter`, `Attempt.actOn`, `Verification`\* |
| prepare | `FollowerPlace`\*, `Publishers`\*, `LogFiller`\*, `Publisher`, `Gatherer`, `EarlyEncoding`, `BatchEncoder` |
| append | `BatchPass`, `LogsPublisher`, `LogAppender`, `KafkaLogs`, `SinkTopic`\*, `TopicLink` |
| broker | `LeaderAppends`\*, `LogSync`\*, `Gate`\*, `Openings`\* |

## A restore

`SubmitCommand`, `JobAdmission`, `ArchiveChoice`, `ExportImporter`, `Importer`, `AdminRequests`\*, `Archiver`, `ArchiveOwnership`, `OwnershipRecords`\*, `Probation`, `JobSupervisor`, `Attempt`,
`Committer` with `PrecedentCheck`\*, `Publisher`, `Takeover`, `LogsPublisher`, and `Takeover` again.

## Where the reader got lost

| Place | What was wrong | Mended |
| --- | --- | --- |
| pairs | The walk left them out, `pairs.md` named no class, and they have no package. | The walk has a table of what each step changes. |
| frames | Two pages and `FrameTransport` said that a receiver takes a frame from whichever member has it first. Only one sends unasked. | All three. |
| the source | The walk stopped at `SourceReader`, which has many implementations. Nothing named who confirms a cut. | The walk. |
| from an attempt to `Publishing` | The way leads through an interface and another module. It took a search. | The walk. |
| the broker | The walk had neither it nor the gate. It said that `ReleaseRule` decides when the appender gets rows; it decides when they are written and open. | The walk. |
| a restore's fence | The walk named `OwnershipFiler`. `Archiver.fence` calls `OwnershipRecords.fence`. | The walk and the package's comment. |
| a restore's first attempt | The walk had it before the fence, for which it waits. `PrecedentCheck` and the second takeover were missing. | The walk. |
| words | The glossary lacked listing, seam, bid, hedge, a place's side and first member, a job's generation and decisions, and a publisher's step and mark. | The glossary. |

## Left as it is

- One word has several meanings: mark has at least four, and side, level, step and generation two or more. `Marks` and `LogTail` each name two unrelated classes.
- `Takeover.RowPage` holds entries of the listing, and no rows. Another `RowPage` is in the same package.
- `Halves` decides on pairs under a name from twins. `Archiver.lookAtTitle` means the archive's ownership. `LogsPublisher.Owner.stage` is a `GatherPlan`, and no stage of a job.
- `Importer` asks for `"imported"` by a string, so only a search finds its handler.
- `ShadowAdmission` refuses with "a shadow runs without a twin".

## A second reading

Another model that had not seen the project read 907c429d, under the same rules, and saw this page only afterwards. Nothing was run.
It read about 80 of the walk's classes whole, among them those inside a lane, of the block store and of a checkpoint's load. Of the others, it read only the class's comment.
So `FrameTransport`, `RangeShuffle`, `BatchEncoder`, `TopicLink` and the coordinator's side of a recovery were checked against their comments alone.

**Verdict on the batch: it could be followed,** from its close, with pairs, to the broker's fsync and gate. No link led to a wrong class, and the table of pairs agreed with the code that was read.
Inside a lane, the walk was wrong for the fraud job's second keyed stage, and did not say where rows are made. Each took one search.

**Verdict on the restore: it could be followed,** up to the first published row, and the steps are in the right order. It took one search, for where the job gets its origin.
`Archiver` and `Publisher` were the hardest to read: each is a state machine in callbacks, which starts over from stored state after every step.

| Place | What was wrong or missing | Mended in the walk |
| --- | --- | --- |
| the merchants' stage | False: the walk had `KeyedLoop` run every keyed stage. A `scan` runs in `ScanLoop`. | Yes |
| decoding | False: the walk had all of a job's code on lanes, and `DecodingLoop` decode each record. `EarlyDecoding` runs the constructors of JSON and CSV records on other threads. | Yes |
| a lane's rows | Nothing said what makes them. `RowStep` and `RowEncoder` took a search. | Yes |
| a restored job's origin | `Archiver` waits for it, and nothing said who sets it. `JobLoading.inputIs` took a search. | Yes |
| a restored job's publishers | They first wait for the archive to note the sink, which the walk left out. | Yes |
| the receipt | It was said to wait in `PendingCuts`, which holds nothing. `RangeOutput` keeps it. | Yes |
| skipped links | `LocalBlocks`, `CheckpointLoad`, `LaneState`, `JobHistory`, `JobPublisher`, `SinkFiller` and `FlowPatches` stand between classes that the walk named. The code led to each. | Yes |

Left as it is: `RowStep` names two unrelated classes, and `Publisher.Stage` is no stage of a job.
