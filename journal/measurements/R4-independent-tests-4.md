# The independent tests of 302f286a

Three tests took the clients, the core and the operator's tools. They found T65 to T71, new ways into T41 and T53, and what is left of T42. The round's own fixes had brought in T65, T66 and T41.

## What held

Each is one run on starved cores, so none judges latency.

- A record of clients' requests, with 51,789 records and 10 rounds of faults. Its upgrades and restores were all refused, so it covers neither.
- Promises 28, 77, 97, 141 and 153, which [had not been run](R4-independent-tests-3.md). 45 and 133 still have not. The test of clients left 113 of the 168 unrun.
- An upgrade from c9991584 node by node, a return from half of one, and a restore after a change of the secret.
- The fixes of T14, T33, T36, T43, T45, T52, K4, N78, D8, B11 and B13. Those of U7, K12, T44, N181 and N901 were not run.

## The scripts of c9991584's bugs

119 of 130 held on two cores each. Three more held once they were given 721f7938.

| script | result |
| --- | --- |
| H1, wide CSV | Broken on two cores beside a build: the leader changed three times. It held on four. |
| D7, `stopped` | Broken, [for its followers](../bugs/R4-D7-load-expired-before-it-showed.md). |
| B9 | Broken, and open. |
| H2, `heap` | No verdict: its job failed for memory, as in N900. |
| D1's model, two of A6, H13 | No verdict: no commit, no compaction, and too few jobs, within their time. |

## `checker/check --together`

It did not reach its verdict. After 88 minutes and all of its 61 rounds of faults, it had filled 67 GB, and the jobs waited for room. 57 GB were checkpoints of the gateway's job, which had been upgraded over 20 times. Why so many stayed was not traced.

- The 7,371,537 rows that the fraud job's sink had by then were the store's, with none twice and none missing from a listed batch. They were not held against the plain loop or the input.
- Jobs failed for memory three times, in heaps of 400 MB, which is N900. One of them had no state on that worker, and was only the last to load its jar.

## Changed tests

The commit "Make five replaced tests as strict as they were" and the next one answer the verdicts on 48290828, 2ad23a85, 830e8402 and 036f6116, and bring back the hung `open` that 04c67651 dropped.
The cases for a rollback, an export, rounding, a hidden claim and a hidden listing each failed when the code that they cover was changed.

## Leads

- An heir from the true archive was refused as stale, 3 times of 3, while `set` commands ran.
- By reading, a sink's `reconnect` accepts a login without DescribeConfigs, which would end its checks as in T67.
- By reading, `SchemaLog` can store an old schema for good if a lagging registry answers 404 for a reused id.
- By reading, a job in a mirror takes a new `end=latest`, and a new count of partitions for `?key=`.
- By reading, an heir of a stopped job misses a limit that was raised during the stop.
- A kept record that hangs needs a skip for each partner. Ingest into a job that reads `TOPIC._batches` is not refused.
- What is left of D2 did not show in the simulator.
