# N147: a sink waits a minute for a new topic on a broker that is out of reach

**How it showed.** A tester of the promises cut one broker off from Takt's nodes, and not from the other brokers, and resumed jobs for the first time. Where that broker came to lead the new `TOPIC._claims`,
rows came after 18 to 64 s, against 1 to 9 s. Nothing was lost.

**Cause.** `Topics.createIfMissing` waits until Kafka's admin client can list a new topic's offsets. That client neither moves a lead nor takes a detour. Only the next claim uses the sink's own link.

**Fix.** That wait now uses a wire (`TopicEnds.ofAnyCopy`), which takes another copy's answer once the leader has been out of reach for 2.5 s, or a detour. Whoever then writes to the topic has the lead moved, as with any other.
This covers every topic that Takt makes, such as the `takt-requests-*` of the first ingest request with a key, which had the same wait.
In one run of the tester's case, the two sinks whose topic landed on that broker had their rows after 5 and 13 s.

**Cost.** One more connection for each new topic.

**Test.** `GroupOutOfReachTest.everyTopicCanBeMade`.

**A second cause.** That test then failed once in CI. Kafka's client sends the request that makes a topic to a broker drawn by lot, and had drawn only the one out of reach until the call timed out.
[N210](N210-submit-beside-a-silent-broker.md) has the fix.
