# N121: ingest stood still while a broker was out of the leader's reach

**How it showed.** A tester of the promises cut one broker off from Takt's nodes, and not from the other brokers. Requests got 429 or 503 for the whole minute of the cut. So they did when the leading coordinator
reached no broker, though its standby did. Nothing was lost or stored twice.

**Cause.** The sink and the cuts have such a leader replaced, and ingest only waited. The keys went through Kafka's own clients, which cannot do that. And a coordinator gave up the lead only if it did not reach the workers.

**Fix.** A wire that waits for a leader now has another copy elected. While Kafka's clients wait for the keys' leader, a wire asks for it too. In the same cut, all kinds of request were served after 15 s.

A leader gives up the lead if for 25 s it has had requests for a job, has served none and could not measure its backlog, while the job ran and never waited for 10 s on end (`Stranding`). In the second cut, requests were served after 37 s.
At first any wait of the job began the 25 s anew, and a tester of the fix saw the handover take 95 s.

**Cost.** Ingest changes the order of a partition's copies, as the sink does, and needs the same ACL for that. A leader does not know whether a standby is better off, or even up, so it can cause a needless takeover, at most once in 10 minutes.

## The consumer group's broker, and stopped jobs

**How it showed.** The next check of the promises cut off the broker that keeps the job's consumer group, by which ingest measured the backlog. Nothing has another copy lead that partition of `__consumer_offsets`.
Ingest answered 429 once `backlog` more records had come, and at once after a takeover, until the cut ended. So it did for a stopped job while the leader reached no broker. Nothing was lost.

**Fix.** The job's progress comes from its commit log, up to what its sinks have (`InputProgress`). The group is asked only if the log is not read within 3 s, since its older parts lie on workers, which may all be down.
A review of the code found that the topic's ends had the same fault: Kafka's admin client asks only a partition's leader. Another copy in sync now stands in for one that is out of reach (`TopicEnds.ofAnyCopy`).

Requests for a job that does not run now count towards a handover too, unless all jobs that run on the same brokers wait.

In the same cuts, requests were served, and their rows were all in the sink after 22 s, or 19 s with a takeover. Those for a stopped job were served after 33 s.

**Cost.** For each source, the leader reads the metastore twice a second instead of the group: the job's head, its sinks' progress, and the manifest if the job has moved on. If the brokers are really down and no job runs on them, requests for a
stopped job cause a needless takeover, at most once in 10 minutes for each coordinator.

**Tests.** `LeaderOutOfReachTest`, `GroupOutOfReachTest`, `InputProgressTest`, `KafkaJobsTest.ingestKnowsHowFarAJobIsWithoutItsConsumerGroups`, `StrandingTest` and `HandOverTest`. No test in the build cuts a real leader off.
