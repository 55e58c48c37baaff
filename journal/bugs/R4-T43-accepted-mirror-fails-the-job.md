# `accept_cluster` on a mirror fails the job

**Found by** the independent test of the Kafka sink's fixes. **State:** open; fixed in part.

**How it showed.** The status advised `accept_cluster` for a standby with mirrored topics. The job then failed, with "batches of another job from the same export". Seen in 2 of 2 runs.

**Cause.** `Writers.refuseRival` takes the mirrored markers for a rival's, and `reconnect` does not look for them.

A later test moved a sink from A to B, back, and to B again, with the same failure. That is new with 0ac90d08, which replaces the ids at each move. They should be kept by cluster. That commit stays, since it ends a silent loss.

**Fix.** `ClusterMove` keeps the producer ids by cluster. If the accepted cluster has copies of the job's markers, it notes where they end, and only later ones can be a rival's. That also holds for a return to a cluster that a mirror has filled since.

Copies have the mirror's sequences, so nothing says which rows they are. The job goes on from its stored tips. Unless each partition ends just there, `reconnect` asks for `accept_repeats`.
A `reconnect` without `accept_cluster` is now refused while another cluster answers, since an `accept_loss` would take its id from that one.

**Left.** A mirror that goes on copying markers after the `reconnect` still fails the job.

**Tests.** `SinkHomeTest.aSinkThatReturnsToAClusterHasItsIdsAgain` and `aSinkGoesOnInAMirrorUnlessThatCouldRepeatRows`.
