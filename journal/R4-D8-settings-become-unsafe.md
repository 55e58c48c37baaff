# A topic's settings became unsafe, and acknowledged input was lost

**Found by** the independent test of input, at c9991584. It was known as U3.

**How it showed.** After the submit, the input got `min.insync.replicas=1` and unclean elections. Two brokers were killed in turn. Ten payments had got 200 and had no row, and the status named nothing.

**Cause.** Only the submit ran `TopicRisks`, and the job did not store which risks were accepted.

**Fix.** The source stores `accepted`. `RiskWatch` repeats the submit's check every 2 s, on the leader and on each gateway that has had a call. While it finds a risk, new requests get 409,
repeats are answered, and `waiting_for` names the setting. `reconnect` can add accepted risks. The job reads on: stopping it would only leave more records at risk.

A source of c9991584 has no such list. Taking it as empty would refuse the input of every job on a managed service after the upgrade, so the risks that a coordinator first finds count as accepted. A
`reconnect` whose address accepts all present risks stores the list.

**Cost.** Version 5 of a job's source, written only once all nodes read it. Two more requests to a broker every 2 s, for each source and coordinator. A check for each call would add a round trip, and still race with the change.

**Left.** Input in the 2 s after a change is acknowledged. The settings of sinks and of the topics of cuts and keys are not checked again.

**Tests.** `DecideTest.whileItsTopicIsUnsafeAJobTakesNoNewInputAndSaysWhy`, `InputSafetyTest.ingestRefusesATopicThatHasBecomeUnsafeSinceTheSubmit`.

The independent test of this fix showed the gap for a job of c9991584: one coordinator's restart cleared the refusal, and 10 acknowledged payments were lost.
