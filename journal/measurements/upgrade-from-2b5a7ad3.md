# The upgrade from 2b5a7ad3, one node at a time

A tester who wrote none of the product followed [the steps](../../docs/upgrading.md#to-060) with `checker/drills rolling going-back --made-by OLD`.
No row or answer was lost, repeated or wrong. [An old leader refused the new `submit --from`](../bugs/R6-new-commands-on-an-old-leader.md), which is fixed.

## How

Three members, two coordinators, four workers and Takt's brokers have a host each, with TLS. Each is killed or gets SIGTERM, brokers first. Four jobs take 150 records a second each, and all have an archive.

| job | what it has under way |
| --- | --- |
| `main` | Twins, a live consumer, and a caller with keys for `/v1/decide` and ingest. The old command exports it, and its archive is copied, before the first node and midway. Five jobs start from those, one of them midway. |
| `behind` | Twins, and a sink on a broker that no worker reaches until after the last node |
| `lost` | It is cancelled midway, and restored into its sink at the end. |
| `resting` | Batches of 100 ms. The old release stops it, and the new one resumes it at least 2,000 batches later. |

The cores were full, and shared, so the times show only that nothing waits for long. That is why three jobs have batches of 2 s.

## The runs that reached their judge

| | `rolling`, 371adcd1b, seed 334881 | `rolling`, an earlier build with the fix | `going-back`, that earlier build |
| --- | --- | --- | --- |
| brokers, beside the far one | 3 | 1 | 1 |
| twins in step, before the first node and after the brokers | yes | yes | yes |
| at the end | two pairs for each job | the same | twins again |
| batches that the far sink lacked: before, midway, at its return | 38, 152, 295 | 17, 62, 111 | 18, 57, 133 |
| rows, all the loop's in each store, sink and copy | 518,271 | 177,060 | 256,720 |
| answers and keys, all the same and right | 1,052 for 347 | 320 for 145 | 718 for 197 |
| keys from before, and from meanwhile, sent again at the end | 14, 165 | 15, none | 15, 147 |
| longest time without a commit | 17.9 s | 17.9 s | 16.2 s |
| `resting`: batches behind, and longest stand | 6,689 and 14.1 s | 2,585 and 10.8 s | 2,980 and 4.3 s |

**Each of the three ended as `BROKEN`,** and none for a row.

- In the first, the drill looked for an old worker's refusal in its own log. It was refused, and named among the leader's events, where the drill now looks. That change has not been run.
- In the second, the drill wanted the word `protocol` from an old reader. That is refused earlier, for the version of a job's record, which the drill now accepts.
- In the third, the whole machine stood still for six minutes for lack of memory, and two copies could not be submitted meanwhile. The jobs went on afterwards.

Seven other tries ended sooner: one at the bug above, three for the drill's own steps, and three on cores that were starved by a second cluster, a build, or five jobs with batches of 500 ms.
In one of those an old broker was not ready for 4 minutes. In another, the old release left a worker out for over 3 minutes after the brokers' restarts, and had no twins meanwhile.

## Why a resumed job with an archive stands

[An earlier test](R5-independent-tests.md#leads) saw 50 s. A job asks for its own upgrade as soon as it runs, and its sink is level then. While the code is tried, the job races through its backlog: 2,700 batches in 5 s in one run.
The archive takes new code only once the sink has all earlier rows, so the job stands until then, and takes no `set`.

It could put its upgrade off until it has caught up. But then a backlog of hours would run under the old rules, and a job that misreads its input would fail only afterwards. The stand costs only time, so it stays, and the steps name it.

## Other checks

- `checker/forms -k FifthRelease`, which is new, passed on a7a42d6d6. The four earlier releases and `slip-at-upgrade` were not run.
- `take-over` was ended before its verdict, for lack of time. Both drills of twins passed on 371adcd1b, with 35,962 and 53,424 rows. A first try of theirs starved the run above, and was ended.
- The new drill `shadows` passed on 371adcd1b: a shadow was refused for 3,000 early records, and both ways on gave the loop's 8,025 rows, through two kills and a promotion.
- No new fault was aimed at the brokers.
