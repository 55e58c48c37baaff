# `accept_cluster` on a mirror fails the job

**Found by** the independent test of the Kafka sink's fixes. **State:** open.

**How it showed.** The status advised `accept_cluster` for a standby with mirrored topics. The job then failed, with "batches of another job from the same export". Seen in 2 of 2 runs.

**Cause.** `Writers.refuseRival` takes the mirrored markers for a rival's, and `reconnect` does not look for them.

A later test moved a sink from A to B, back, and to B again, with the same failure. That is new with 0ac90d08, which replaces the ids at each move. They should be kept by cluster. That commit stays, since it ends a silent loss.
