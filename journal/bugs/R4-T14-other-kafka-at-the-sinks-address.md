# Another Kafka cluster at a sink's address gets rows that never reach the true one

**Found by** the independent test of clients and connectors, at c9991584. **State:** fixed.

**How it showed.** Committed rows were missing from the sink for good. The status was clean, and `stop` succeeded, also while the rows were only in the wrong cluster.
Seen in 3 of 3 runs; control, a plain outage, 0 of 1.

**To reproduce.** Run a job with a Kafka sink and a rare output that has had no row yet. Lead the sink's address to another cluster with topics of the same names, as a
wrong DNS entry would. Send records for both outputs, and lead it back. Partitions that already had a row of the job are filled up. The others lack the rows of that time.

**Cause, from reading.** The sink pins no cluster id, and takes any other topic id for "made anew". `TipSearch.belowKnown` then counts all entries as expired, on the way
back too.

**Fix.** The sink's plan has the cluster's id (`SinkHome`). Each look, write and claim compares it, and waits by name while another answers. `accept_cluster=ID` in a
`reconnect` is the way on for brokers that were founded anew.

| where the id could be | why not, or why |
| --- | --- |
| nowhere: the job's claim in `TOPIC._claims` as a witness | A mirror copies it, and a sink whose topics are all made anew would lose it. |
| the pinned sink | Its provider does not know whether nodes of c9991584 must read it. |
| the plan | The publisher knows that: a job has semantics V5 only at level 5. An heir opens the same plan. |

At first the job kept its producer id after `accept_cluster`. The new cluster gave that id to another producer, whose records counted as the job's, so 3 rows were skipped.
The independent test of the fix found that. The job now takes ids from the accepted cluster, if its plan or an earlier acceptance names another.

**Cost.** Version 3 of the plan, and after `accept_cluster` version 5 of the pin and 3 of the facts. Two more requests at the opening. Brokers with a new cluster id need a `reconnect`.

**Older sinks** have no id in their plan. Once all nodes are upgraded, the leader [reviews](R4-D11-raised-limit.md) them, and stores the cluster that has one of the very topics in their tips. That pauses the job once, about a minute after the upgrade.
The same question tells whether an `accept_cluster` before that is a move. Without it, such a sink kept its producer id in a new cluster and skipped 3 rows.

**Tests.** `SinkHomeTest`.
