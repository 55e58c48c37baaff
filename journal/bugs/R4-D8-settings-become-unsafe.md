# A topic's settings became unsafe, and acknowledged input was lost

**Found by** the independent test of input, at c9991584. It was known as U3.

**How it showed.** After the submit, the input got `min.insync.replicas=1` and unclean elections. Two brokers were killed in turn. Ten payments had got 200 and had no row, and the status named nothing.

**Cause.** Only the submit ran `TopicRisks`, and the job did not store which risks were accepted.

**Fix.** The source stores `accepted`. `RiskWatch` repeats the submit's check every 2 s, on the leader and on each gateway that has had a call. While it finds a risk, new requests get 409,
repeats are answered, and `waiting_for` names the setting. `reconnect` can add accepted risks. The job reads on: stopping it would only leave more records at risk.

The watch also covers the topics of cuts and of idempotency keys, each on a thread of its own, so that absent brokers of the cuts delay no other check.

## A job of c9991584

Its source has no such list. At first each coordinator took the risks that it first found as accepted. The independent test of that fix restarted one, which cleared the refusal, and 10 acknowledged payments were lost.

| option | verdict |
| --- | --- |
| Nothing is accepted | It refuses the input of every job on a managed service, from the middle of the upgrade on, when no `reconnect` can store a list yet. |
| The leader stores the first risks in the source | Only once all nodes are upgraded, and gateways judge by themselves until then. |
| **The first process stores them in a consumer group** | Kept (`AcceptedRisks`). It works beside old nodes, which also delete the group with the job. It is renewed every 30 s, so that it does not expire. |

A login that may write the input, and not that group, has accepted nothing. A topic that became unsafe *before* the upgrade leaves the same source and settings as one whose risk the submit accepted, so no rule can tell the two apart.

## Cost and limits

Version 5 of a job's source, written only once all nodes read it. Up to nine small requests every 2 s, for each source and coordinator. After a coordinator's start, an old job with a risk takes input only once its group has been read.

Input in the 2 s after a change is acknowledged. A check for each call would add a round trip, and protect nothing more for certain: the change can come just after the check, and an unclean election also takes records from before it.

**Tests.** `DecideTest.whileItsTopicIsUnsafeAJobTakesNoNewInputAndSaysWhy`, `InputSafetyTest.ingestRefusesATopicThatHasBecomeUnsafeSinceTheSubmit` and `RiskWatchTest`.
