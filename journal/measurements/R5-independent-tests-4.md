# Independent tests of split keys, spares and the dry run

Someone who wrote none of them struck [split keys](../../docs/hot-keys.md) with [pairs](../../docs/pairs.md), and the [dry run](../../docs/warm-up.md#the-dry-run). No row was wrong, lost, repeated or out of order.
One job [got no pairs for minutes](../bugs/R6-one-worker-too-many-for-pairs.md), which is fixed.

The scenes are `checker/drills hot-keys dry-run`: 8 workers, 3 places and 130,000 records a second, of which 80% are one merchant's. Each node is an unchanged process with a host of its own, TLS, and only Java's quick compiler.
Two clusters mostly shared 9 cores of a crowded machine, so **the times say little.**

## What is promised, and how it was judged

| promise | judge |
| --- | --- |
| A split changes no output, through any fault. | One row in 251, from a follower, a new reader and a Kafka sink, against a plain loop. Each row has running sums, so it depends on all earlier records of its key. All rejects, and the status's sums. |
| The key really is split. | Before each fault, more processes than one pair have scanned it within a second. |
| A job goes on with the workers that are left, and gets its pairs back. | 30 more batches before anything is mended, and `protected` before the next fault. |
| Nothing of a dry run is committed, published, readable or counted. | The status, a read and a key's state during it; the sink after a stop; all rows and sums afterwards. |
| A throw only ends a dry run, and commands work during it. | The record holds the job in its turn. A value applies from the batch that was named. |

## The runs

| commit | seed | drill | result |
| --- | --- | --- | --- |
| 7493a1e38 | 341247 | all three of `dry-run`: stop, cancel, a value, an upgrade, records that throw, a frozen leader, and the death of the leader and of 1, 4 and 8 workers | Kept, by 10 jobs. |
| 7493a1e38 | 849321 | `split_key_loses_pairs` | **Broken** after two rounds, by the bug above. |
| 7493a1e38, 6cbea18e1 | 167121, 849321, 435025 | the first forms of `hot-keys` | No verdict, five times. `--spread` counts members, a job may go on with fewer places, and the key was not split in a first attempt. |
| 2396b03a1 and the fix | 452392 | `split_key_loses_pairs` and `split_key_before_a_stage` | Kept: 25 and 27 million records. Commits were late for 0.4 to 26 s. |
| 2396b03a1 and the fix | 71046 | `split_key_changes_members` | Kept: 21 million records. The death of one member of each pair made no batch late, nor did that of both members 5 s apart. The other rounds took 6 to 23 s. |
| d86d66e8a | 358852 | `split_key_loses_pairs` | Kept: 33 million records. Commits were late for 5 to 37 s. |
| d86d66e8a | 360980 | `dry-run` | The throws and the faults were kept. The commands had no verdict, since the whole machine stood still for lack of memory. |

A job's first attempt with pairs split keys only from the full rates, where the manual said half. Its workers report the halved rate when an attempt stops, but not in their heartbeats. That costs only time.

## Not tried

A split key in a grid, where only neighbours help, or without pairs. A lone member that takes another pair's second. What functions see in a dry run, a call that hangs in one, and a source of your own that offers one.
