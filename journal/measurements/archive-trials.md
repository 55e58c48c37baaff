# The archive, tried as an operator

Three clusters of real processes shared one broker and SeaweedFS, behind a proxy for faults. The job had two sources, two Kafka sinks, a broadcast table with tombstones, keys and headers,
a window, timers, a counter and parameters. Its topics were held against those of the same job without faults.

| what was done | what happened |
| --- | --- |
| An heir with the archive 26 s and two `set`s behind, beside a running forebear | All five topics and the counter were exact. |
| `/v1/decide` keys repeated at both clusters | Each was stored once, and all 200s were equal. One from before the archived checkpoint got 410. |
| Two heirs at once; an heir's heir; twins; a file parameter | One won, and the other failed by name. No row was wrong. |
| Half of all requests throttled, failed or cut; the leader killed; answers lost in a `set` | The job went on, and the last `set` was refused. All four submits gave up with the store's error, and left no job. |
| A frozen forebear woke without its store; then the heir's three workers lost their disks | The forebear failed by name. All 10,980 decisions were exact, once N740 was fixed. |
| `start=latest`, before the first checkpoint | The heir passed every digest. |
| An heir of a stopped job whose export had gone on in the sink | It failed by name and wrote nothing. |
| Mirrors made by a plain producer: behind, doubled, with other offsets | Two were refused. The third gave the calm run's rows, but for offsets. |
| One prefix for two jobs; bad addresses; a wrong login | Each was refused, or failed before its first batch. |
| Nested prefixes | `P/blocks` ran beside `P`. With `P/checkpoint` too, SeaweedFS answered 500 for `P`, and the status said so. |
| A search of 304 objects for a secret option and the store's key | Neither was there. |

They found [N735](../bugs/N735-heir-writes-to-other-topics.md), [N736](../bugs/N736-stuck-heir-spoils-its-archive.md), [N737](../bugs/N737-heir-of-a-moved-archive.md), [N738](../bugs/N738-lost-cluster-holds-input.md),
[N739](../bugs/N739-sink-that-was-never-opened.md) and [N740](../bugs/N740-heir-never-publishes.md).

Not tried: state on disk, damaged objects, an interrupted import, a store that fails in the midst of an upgrade or while input is trimmed, MirrorMaker itself, Avro, and the restore's speed.
