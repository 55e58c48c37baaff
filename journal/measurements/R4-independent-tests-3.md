# The independent tests of 90a5ac5d, and of the fixes after it

Three tests took the clients, the core and the operator's tools. They found T46 and T48 to T58. Six more read the fixes. They found T59, and faults in every group of fixes, which are in each bug's file.

## Verdicts at 90a5ac5d

The numbers are those of the list of 168 promises that was drawn from the manual, whose first 77 are [the checker's](../../checker/PROMISES.md). Most rest on one run of real processes on starved cores, so none judges latency at full size.

| verdict | count | promises |
| --- | --- | --- |
| held, in whole or in part | 124 | 1, 3, 4, 5, 6, 7, 9, 10, 12, 13, 14, 15, 16, 17, 18, 20, 21, 22, 23, 24, 26, 27, 29, 30, 31, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 47, 48, 49, 52, 53, 54, 55, 56, 57, 58, 59, 60, 61, 62, 63, 64, 65, 66, 67, 68, 70, 71, 73, 74, 76, 78, 81, 83, 85, 86, 88, 89, 90, 91, 92, 93, 94, 95, 98, 99, 100, 101, 102, 104, 105, 107, 108, 109, 110, 114, 115, 116, 117, 118, 119, 120, 121, 122, 124, 125, 126, 127, 129, 130, 131, 132, 135, 136, 137, 138, 139, 143, 145, 146, 147, 148, 150, 152, 154, 156, 157, 158, 159, 160, 161, 162, 163, 164 |
| broken | 28 | 2, 11, 19, 25, 32, 33, 50, 51, 69, 72, 75, 82, 84, 87, 96, 103, 106, 111, 112, 113, 123, 128, 134, 144, 149, 151, 155, 166 |
| not testable on one machine | 9 | 8, 46, 79, 80, 140, 142, 165, 167, 168 |
| not run | 7 | 28, 45, 77, 97, 133, 141, 153 |

## What held

- Three records of clients' requests, with 236,282 records and 45 rounds of faults, lost no acknowledged input.
- Three upgrades from c9991584, node by node with the sink away, each followed by a restore: 49,341 rows and 2,977 answers were exact.
- After 14 random losses of a cluster, rows and answers were exact, and 42 wrong restores were refused with the bucket unchanged.
- In a half-upgraded cluster under kills, none of 1,682 keys was wrong, lost or doubled.

## The scripts of earlier releases' bugs

They ran at a3a2564b, on two busy cores each. Those of crashes, guards and lateness did not run.

| list | held | the others |
| --- | --- | --- |
| K | 12 of 13 | K6 gave no verdict, and held on more cores. |
| L and W | 52 of 58 | One of L12 is E4. Two of W4 leave out an option, which B14's fix refuses. Two of W13 have a stand-in registry that fails on `?subject=`, which A18's fix sends; they held on a copy whose stand-in ignores the query. W16's found the machine too slow, and held on nine cores. |

## Leads

- One record that is stamped far ahead makes `start=TIME` begin there.
- A sink on `takt-cuts-*`, or on another sink's `_claims`, is accepted.
- A repeated `DELETE` with its token gets 404. A read that retention overtakes while it waits gets 404, not 410.
- `set --from-job` reads a nested `float` through a `double`, which changed one by a bit.
- Starved brokers without TLS served nobody for 3.5 minutes, before N973's fix.
- A job with 1,020 shuffles committed nothing in 30 s.
- In one of two runs, the members' rollout stood for over 235 s after a lost member returned.
- `takt status` took 7 to 10 s without a metastore.
- A job's own upgrade ended its worker once, while a record read a list of 200 MB.

## Changed tests

These were judged by reading.

| commit | verdict |
| --- | --- |
| bb47738d, 43b70cfb, e7b7448c | The old test was wrong or too narrow, and the new one is as strict. |
| f222983d, 7d63d30d | As strict for new tokens, and together with the new case in `HeirsTest`. |
| 209530b8 | The old rule was wrong. The new one lacked the demand that `retain` was asked for, and has it now. |
| dd7829c3, 3dc46ded | As strict, or stricter. |
| 2ad23a85 | Justified, but slightly weaker: it excuses any reject for rounding. |
| 48290828 | **Weaker:** it feeds no risky input, and makes no real rollback or export. |
| 830e8402, 036f6116 | **Weaker:** they no longer cover the wiring. |
