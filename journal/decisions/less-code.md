# Less code at the edges

**The problem.** The code had doubled in two releases, and almost half of the listed bugs arose around Kafka, sinks and ingest. We looked for code that only
served old nodes, that a redesign had superseded, that nothing called, or that stood twice. [What the redesigns added and deleted](../measurements/size-of-the-redesigns.md) has its own entry.

**A wrong guess:** that thousands of lines would go. About 70 did. A scan of the bytecode for members that nothing uses found three methods and one constant,
and no tuning number. Its other finds are called by patched Kafka, by reflection, by users' programs or by tests.

## Deleted

| what | why it could go | what that costs |
| --- | --- | --- |
| `FirstRelease` | It forged a message of 0dc1a56, so that such a node would print why it was refused. | Only the newer side's log gives the reason. |
| a broker's request 0 | Only ef2796fd and earlier ask it, or need to be asked it. | Their brokers can no longer be upgraded to this release one at a time. |

## Kept

| what | why |
| --- | --- |
| `FormerCsvBody`, 156 lines | It reads stored data. A claim of ef2796fd holds a digest that only it can work out. For the 12 hours that a key is kept, a repeat would get 422, and its sender would store the rows again under a new key. |
| the handshake without a cluster's id, 3 lines | It lets a node of ef2796fd say why it is refused. |
| `StretchRun`, 328 | Every replay runs on it. [The live path would remove little](../measurements/fixed-cost.md). |
| `EarlyEncoding`, 157 | [Nothing else hides the encoding behind the commit](publishing-on-columns.md). |
| `StarvedWorkers`, 49 | It leaves a starved machine out before a job's first batch. `SlowWorkers` needs seconds of late batches first. |
| `WarmUp` | It compiles a job's own code, on a worker that is about to take part. |
| `Rehearsal` | It compiles the engine and Kafka's client, which `WarmUp`'s single lane never calls. |
| `BrokerRehearsal`, `LoadRehearsal` | They run in other processes, and share `PracticeBrokers` with that one. |

## Code that stands twice

A search for six equal lines, or six of the same shape, gave 955 pairs with the tests. We read most of the literal pairs of main code among the first 200, and merged none.

| pairs | why they stay |
| --- | --- |
| `FollowerV2`, `FollowerV3` and `Front` | Each lists the fields that one release stored. |
| `KeyedLoop` and `ScanLoop`; the loops of `Buckets` | [A shared loop would share its call site](special-cases.md). |
| `SinkContext.Type` and `OutputSchema.Type` | One is the API's, and the other is stored by its ordinal. |
| `Head`, `Submission`, `Settings` | Each copy of a record lists its components. |
| the rest | Constructors, accessors and commands' options, with no logic. |

## Long files

| file | lines before | the job that left it |
| --- | --- | --- |
| `Stage` | 591 | `FailedRecords`: what a throw leads to |
| `Fetches` | 565 | `CopySearches`: which copy is read |
| `TaktClient` | 565 | `LeaderRequests`: making a change once |
| `Membership` | 549 | `Retirements`: when a worker may go |
| `LogWriter` | 539 | `TailEntry`: the manifests and the head of one write |
| `Cursor` | 535 | `BatchChain`: which offsets are proven |

That added 320 lines of imports, fields and constructors. The simulator's seeds 1001 to 1030 wrote the same 7,500 lines of log before and after.

`JobSupervisor`, `JobHost` and `Publisher` are each one state machine, `KeyedStore` is one table, `ReaderPartitions` is one lock and `BrokerRequests` is one client.
They keep their 520 to 630 lines, since any part would need most of the rest's fields. So does the simulator's `SimSink`, of which half is tests' switches.

`LayersTest` fails if the coordinator's files form any circle, so the one around `LeaderTerm` stays broken.

## One rule for the sink's audits?

The best candidate is `GapReading`'s: *in each partition, the sequences of the job and of each job before it run without a gap up to the stored count.* It already treats a job and its
ancestors alike. It is not as strict as the rest, since each of these passes it:

| case | why the sequences look right | what catches it |
| --- | --- | --- |
| The cluster is restored from a backup. | The rows that it has forgotten have the very sequences that the next ones will get. | `ListingCheck`, `WriterNotice`, `ForgottenEntries` |
| Two jobs go on from one export. | Each has a producer id of its own. | `SinkClaims`, `EarlierMarkers`, `OpeningCheck` |
| Rows of a sink of version 1, or of an export without facts, are lost. | Nobody knows their producer id. | `Inheritance` |
| A broker loses a partition's end, and takes the next write with any sequence. | They do not, but by the time of the reading a later batch is visible before an earlier one. | `TopicLink`, `TipSearch` |

The other candidate is to compare each partition's content with the committed rows. Either side's retention removes what that needs, and it too comes after the write. So the sink is unchanged.

## Switches

Each flag and each `accept=` that is off by default says in the code what it gains, why it is off and when to turn it on. Only `--blank-nulls` lacked that.
Flags that choose what a command prints, such as `--json`, are no such switches. A few of the test tools' and of logging say that no entry covers them.
