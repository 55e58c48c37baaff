# G5: the status page and `/metrics` hung, or said false things

| how it showed | cause | fix |
| --- | --- | --- |
| Without the metastore's majority, `/`, `/v1/overview` and `/metrics` gave nothing for 25 s, and the page said that no coordinator answers. | Each read the metastore with a client's patience. | They ask `MetastorePulse` first. The page loads and names the metastore, and the metrics say that running jobs wait. |
| Revision 0 after an upgrade. | The leader served the record of the attempt's start. | It serves the current one. |
| One job's failure or rejects stood under another's name. | A part with a selection or an open reject was never redrawn. | A change of job empties its parts. |
| "None lately" for a refit's rejects, and one of four for a job's. | Only the last batch with rejects, among the latest 600, was read. | Enough batches are read to fill the table, and an iterative job's load. |
| "No batch is committed yet" at batch 8,735. | Unreadable batches counted as none. | The page names the last batch. |
| Late batches named worker-0 when worker-1 had frozen, and the worst had scrolled away. | After a recovery all begin late, and the last to begin was named as the cause. | The step says what it knows. The worst batches are listed, with what became of workers meanwhile. |
| A reload after the leader's death gave a refused connection. | The page followed the leader in silence. | It links to the leader's page. |
| "0 ms backlog" while stopped, and the input's rate while catching up. | Only running jobs had a backlog, and the rate was by the batches' close. | Stopped and failed jobs have one too, and the rate is by their commits. |

**Cost.** Each overview, scrape and redirect makes one more read through the metastore's majority.

**Tests.** `StatusPageTest`, in Chromium. It does not cover the unreadable batches, the late batches' new column or the rate, and has no TLS or brokers.
