# U3, A19, T27 and T42: what a sink took for safe unchecked

**Found by** reading, at 2b5a7ad3. **State:** fixed, or refused.

## The first check of the settings (U3)

`KafkaLogs` waited for the first check, and ignored whether it had worked. That was on purpose: a check failed whenever one partition had no copy that answered, and writes to the others need not wait for it.

Now nothing is listed until a check gives a verdict. A broker's own settings come from those that answer, so a silent partition holds up nothing but itself.

The first fix simply waited for that check. But it uses Kafka's admin client, which waits 10 s for a frozen broker and takes no detour, so a sink that had got by would have stood still.
After 5 s, the leader of the list of batches is therefore asked for the topics' settings, over the sink's own link (`TopicSettings`). Without that broker nothing is listed anyway.

A later check that fails keeps the last verdict, since an outage says nothing about settings. A denial lasts, so it is a verdict, and the sink waits. The lead about `reconnect` was true: it took a login without DescribeConfigs, which ended all checks. It is refused now.

**Tests.** `SinkOnFailingBrokersTest.aSinkThatReachesItsOnlyBrokerByADetourChecksItsTopicsThatWay`, `SinkReviewTest.norIfItsFirstCheckFails` and `aLoginThatMayNotReadTheSettingsIsRefusedAndListsNothing`.

## A hidden listing (A19)

A job from an export asked by name only for the listings of sinks that the export names. [That was a retreat](R4-A19-hidden-topics.md) from refusing `team.alerts` to a login without rights on `team._batches`.
But to that login, another job's sink `team` from the same export looks just like no sink at all. So the submit asks by name again, and a denial names the ACL, which the manual lists.

It is narrower than the first attempt. Only a submit from an export asks, only if the topic has records, its last part is the output's name, and the sink's own listing lacks the job. A running job never asks.

**Tests.** `SinkSuccessionTest.aListingThatTheLoginMayNotSeeDoesNotCountAsAbsent`, `HiddenListingTest`.

## Schemas' ids (T27, T42)

An output only gains columns at its end, so a replaced schema is a prefix of the present one, and the new registry is asked for each. Old ones go first, as they did in the first registry.
A job from an export inherits those of its ancestors' schemas that its own code has widened, or a later `reconnect` would forget them.

Ids were compared only in the very topics of the export. Now they are wherever the listing has the job, or a topic begins with rows that have one of the export's ids, which covers a mirror without `TOPIC._batches` or with other names.

**Tests.** `SchemaIdsTest`.

## Keys in a mirror

The lead was true. In a mirror the export's count of partitions did not apply, and a sample of keys chose one. With few keys the present count, or 1, fitted by chance, and other keys moved.
The export's count is now tried first. The sample still decides against it, since some mirrors place keys anew. **Test:** `KeyedPartitionsTest.andInAMirrorWhoseFewKeysWouldFitOtherCounts`.
