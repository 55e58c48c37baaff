# Another Kafka cluster at a sink's address gets rows that never reach the true one

**Found by** the independent test of clients and connectors, at c9991584. **State:** open.

**How it showed.** Committed rows were missing from the sink for good. The status was clean, and `stop` succeeded, also while the rows were only in the wrong cluster.
Seen in 3 of 3 runs; control, a plain outage, 0 of 1.

**To reproduce.** Run a job with a Kafka sink and a rare output that has had no row yet. Lead the sink's address to another cluster with topics of the same names, as a
wrong DNS entry would. Send records for both outputs, and lead it back. Partitions that already had a row of the job are filled up. The others lack the rows of that time.

**Cause, from reading.** The sink pins no cluster id, and takes any other topic id for "made anew". `TipSearch.belowKnown` then counts all entries as expired, on the way
back too.

**A fix to consider.** Pin the cluster's id at the submit, and treat another id as an outage that the status names. Brokers that were rightly founded anew would then need
a `reconnect`. None was tried.

**Test.** None yet.
