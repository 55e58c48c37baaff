# The status page told false things (B11)

**Found by** the independent test of the page in a browser, at c9991584.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A failed job stayed green while a word was selected. | A selection held its whole table. | Only lists of the past are held whole. Elsewhere a selected figure stands still, marked, and words always change. | `StatusPageTest` |
| A frozen broker was "up". | Its kernel accepts connections. | The probe hangs up, and waits for the broker to do so too. A Kafka request would need each job's TLS settings. | `WatchingTest` |
| The backlog was 0 ms with 73 s of work left. | Capped batches are on time. | The page and the metrics also have the records that wait, which ingest measures anyway. We did not turn them into a time, since a sparse job's rate would make one record look like seconds. | `DecideTest` |
| The events said "None." | Hidden ones filled the log. | Groups and checkpoints have a list of their own. The page says that a leader knows only its own events. | `EventLogTest` |
| A token got raw JSON in an outage of the metastore. | Only a 401 had a page. | A page that loads itself again. | `GuardsTest` |
| It advised `takt read` for rejects that are discarded or expired, and called a revoked token "not the cluster's secret". | One text for all cases. | A text for each. | `StatusPageTest` |
| It showed a rate with all workers down. | Long batches excuse a long silence. | No rate without a worker. | none |

The page now also shows an archive's trouble, which has no test.
