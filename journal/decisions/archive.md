# A job outlives its cluster

**Problem.** All that a job needed lay on its workers' disks. An export of a running job could go on only in a new sink, and somebody had to make it. [The manual](../../docs/archive.md) has what was built.
Only the chosen designs were built, so the others have reasons and no numbers.

## The archive

| question | choice | what lost |
| --- | --- | --- |
| What is an object? | A pack of a layer's blocks, up to 8 MiB. One request writes it, so no multipart upload is left behind, and later checkpoints name the same packs. | An object a chunk: a delta has one for each key group, which is thousands of requests every few seconds. An object a layer: multipart, and one uploader. |
| Who uploads? | Workers, on the leader's orders. The leader writes only the description. | The leader, which must stay prompt. The committer, which a stopped job lacks. |
| Where is the floor? | In an entry of its own, like a sink's progress. | The log's head, as [planned](protocol-4.md). Only the committer writes that, and every commit would carry it. |
| What is deleted? | What a stored description shows to be dead, by the pack's name. That stays true under all later descriptions, so a late deletion needs no fence. | All that is not named: a stale leader would delete its successor's uploads. A list of replaced packs, which misses those of a leader that died. |
| The client | The AWS SDK, on the JDK's HTTP client. Its classes load when an address is first opened. | Its Apache and Netty clients, which bring more jars, and a second Netty. |

**A change and a store that fails.** A parameter gets its batch once the job is fenced. If the archive's write then has an unknown outcome, neither value is safe, and the job must wait. No protocol avoids that.
We only narrow it: a change begins just after the store has taken a write, and is refused otherwise.

**An upgrade pauses** a job with an archive. A live upgrade has two revisions run the batches after one checkpoint, and an heir would need both sets of options, whose values the archive may not have.

## The same sink

A row's index in its partition follows from the input. So an heir takes the forebear's producer id, and Kafka's check of sequences stores each row once, whoever sends it. Two things do not follow from the input.

1. **The listing.** Empty batches share an entry by chance, so the two jobs' entries differ.
2. **Later changes.** Once the heir has other weights, the forebear has other rows for an index.

| fence | why not |
| --- | --- |
| A new producer id | The forebear's id stays valid, so its rows come twice. |
| A higher producer epoch | It fences a partition only with a record, so never a quiet one. The first write of an epoch is also unconditional. |
| An abort marker with a higher epoch | It needs no record, but it needs rights on the whole cluster. |
| A lease in the archive | Publishing would stop with the store, and rest on clocks. |
| Look for an heir before each row | A round trip on every batch's way out. |
| **Look after each entry of the listing, and keep rows within 5 s of it** | Chosen. Rows wait for nothing while the listing keeps up. |

The heir claims, and then reads the listing. The forebear lists, and then reads the claims. So one of them sees the other, and the forebear gets at most one more write at the listing's end. The heir cannot tell
from an answer who got that place, since Kafka confirms a repeated sequence whatever it holds. So it publishes one batch, and reads the listing again (`Takeover`).

**N214** is the same comparison: a sink that is ahead is right if its digests come out again. But rows of a batch that is not listed have no digest, and a cluster that is put back may have forgotten a `set` at just that batch. Only the archive rules that out,
so a job without one still fails there.

## A mirror

| how the place is found | why, or why not |
| --- | --- |
| MirrorMaker's translated offsets | They are exact only at its sync points, and other mirrors have none. |
| The witness in a position | It covers the offset, and 21 bits match once in 2 million records. |
| A wider checksum in every manifest | Every batch would pay for it. |
| **Read the record at each place once for each archived checkpoint** | Chosen. It costs a fetch or two a partition, beside the job. The archive keeps its last checkpoint that has landmarks, so a stop after Kafka's end does not spoil it. |

The search starts at the record's timestamp, and goes on for 512 MiB in all, to notice a repeat. Records that are alike in value and millisecond are told apart by their count.
A skip names an offset, so a job in a mirror drops its skips, and is held again if it meets that record.

The first run with MirrorMaker 2 scored 100 aborted records: by default it copies them as ordinary ones. [N616](../bugs/N616-mirror-with-other-records.md) has what the submit now refuses.

## S3's documentation

| assumption | source |
| --- | --- |
| `If-None-Match: *` and `If-Match` refuse with 412, or with 409 in a race. | The user guide's page on conditional writes, and `PutObject` |
| A write adds the whole object or nothing. | `PutObject` |
| A listing has up to 1,000 objects a page. | `ListObjectsV2` |
| A missing object is 404 only with `s3:ListBucket`, and else 403. | `GetObject`, `HeadObject` |

Safety rests on the conditional write alone. A stale read or listing costs a refused write or a needless upload.

## What tests found

- **A `set` just after an heir's import** skipped the wait, since a job without an origin counted as one that has no batches yet. The heir then failed at the first digest. `HeirTest` showed it.
- **SeaweedFS 4.18 refused some small writes** as having a bad digest, while the SDK sent the checksum after the body. With the checksum in a header it refused none.
- **A cut answer passed as whole.** The JDK's client takes a connection's end for the body's, and the SDK did not notice. A sound object would have been called damaged.

`HeirTest` fails without each of three guards: the bound on unlisted rows, the second read of the listing, and the wait of a change for the archive.

## Measured

`benchmarks/restore` at bbe6aa4e, once for each size. Four workers of four cores, three copies, SeaweedFS and a broker shared one 32-core EPYC and its disk. The source was synthetic, at 20,000 records a second.

| state | imported | the sink had caught up | rows, each once |
| --- | --- | --- | --- |
| 2 GB | 10.7 s | 18.2 s | 2,596,000 |
| 4 GB | 16.0 s | 25.0 s | 4,300,000 |

20 GB was not run. A line through these two points gives about 80 s, and the mean pace of the second gives 125 s.
The import goes through one process, at 380 MB a second between the two sizes. Workers could fetch their own packs, as they do lost blocks, which would matter on many machines.

While the 4 GB were loaded, the archive grew by about 270 MB a second during uploads, and the largest lag seen was 13 s. It had all cards after 83 s, and spent over half of that waiting for the job's next checkpoint.

By hand, with real clusters under load, every record had one row after each of these:

- The store was frozen, and then the old cluster. It woke after its heir had other weights, while the heir and the store were frozen. It listed one more batch, and failed by name. The job had two sinks.
- A job with twins was upgraded, and killed at once. A second heir then took over from the first, which still ran. All rows equalled the plain loop's.

## Left

- A sink's `accept_loss` reaches the archive with the next round, and does not wait for it.
- A mirror with a timestamp from the future long before the place is searched from there, and the submit may run out of time.
- A deposed broker that still answers for `TOPIC._claims` could hide a claim from a forebear that reaches only it.
- An heir whose batch is held takes a change [unless a sink lists that batch](../bugs/N736-stuck-heir-spoils-its-archive.md). If the forebear was not held there, and wrote rows of that batch that it did not list, the two differ.
