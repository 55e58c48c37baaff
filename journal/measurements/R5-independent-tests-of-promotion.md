# Independent tests of shadows, promotion and Parquet

Someone who wrote none of it used c6999177, and then that with the one fix below, as separate processes on four crowded cores. So rows were judged, and lateness was not.
Each row shows the code, the values and the state that made it, and was held against a plain loop over the topic. The load was 50 to 200 payments a second, on one broker.

## What broke

| Find | State |
| --- | --- |
| A shadow that was far behind [missed values](../bugs/R5-a-shadow-missed-values.md). After its promotion, 129 rows were wrong. | Fixed. The same run then had no wrong row in 6,579. |
| The leader was killed 0.4 s into a promotion's pause, with twins and an archive. The live job went on, but the shadow waited "for workers to load the job" for minutes, so each repeat was refused. | Open, and seen once. `stop` and `resume` of the shadow mended it. A guess: the repeat's write was under way when `JobSupervisor.takeOn` ran, which then does nothing. The simulator did not repeat that. |
| The manual said that a Parquet sink takes new outputs. It refuses them. | The manual is mended. |
| No restored job goes on in a Parquet sink, even if that ends exactly at the archive's checkpoint. The manual did not say so. | It now does. |

## What held

| Promise | Run |
| --- | --- |
| Each payment has one right row through promotions | Hedged pairs, a Parquet folder, calls with keys, values and model files set in between. Two promotions, one with a killed worker and its disk emptied, one with a killed leader, and then a rollback: 65,960 rows. No key was stored twice, or got two answers. |
| The same, with Parquet in S3 | Two promotions, each with an emptied disk, and a killed metastore member or leader: 50,965 rows, 25,489 windows and 1,796 answers. Replays on both sides of the first matched. |
| A restore after a promotion goes on in Kafka | A worker was killed in the promotion, and then all workers and coordinators: 19,691 rows, 9,714 windows and 833 answers. Keys from before the restored job's first batch got 410. |
| An archive has the promoted job | SeaweedFS, a Parquet sink in it with `roll=5m`, and a file parameter of the shadow's own. The cluster was killed, and the job restored into another place while workers were killed: 30,669 rows. |
| Slips cost nothing | A `stop`, `delete` or `set` in the pause, and exports, a delete and a rollback just after it, were refused or did no harm. A value that throws was refused. |
| A seed is not needed again | It was deleted and all workers killed, before and after the promotion of a seeded shadow: 8,160 rows. |
| Each Parquet row is there once | A backtest with `--set` and `--set-file`, from Parquet to Parquet, with a worker killed: 60,000 rows and 25,591 windows. A `job:` source read them all once. |
| A finished job with windows is exported | A job from the export gave the same last rows and windows. |
| No value is rounded | 84 values at the edges of 16 types, written by PyArrow 25 and DuckDB 1.5, came back the same in both. Of 16 more, the 8 that do not fit were rejected by name. |

## Two checks

- **6d70f6c9** judges a job without a promotion exactly as before. With one it is stricter about earlier states, and takes on trust that the shadow still exists, which only `ShadowsTest` and the final audit look at.
- **Seed 331 of `PromotionFaultsTest`** was the check's fault. Three values were set from one batch, and the first had left the record, rightly, when its answer came. 1c4e1c6a accepts only that case.

## Not tried

Cut links, frozen nodes, killed brokers, a failing S3 store, eager pairs, large state, high rates, a broadcast table, skips, a short `--retain` on real processes, and the counts of `set --try`.

## A job that a new leader did not take on

It was seen once, after the runs above. The leader was killed in a promotion's pause, and the next one left the shadow waiting for four minutes. No row was wrong.
The likely cause is read from the code: `JobSupervisor.takeOn` does nothing while a write is under way, here that of the repeated `promote`, and nothing calls it again. It is open.
