# Keys moved in a topic that was made anew

**Found by** the independent check of clients' records. **State:** fixed.

**How it showed.** A keyed sink's topic was made again with more partitions, and its first partition got no row before an export. The job from that export put 9 of 15 keys into a second partition.

**Cause.** An idle partition's tip keeps the deleted topic's id for up to a minute. The facts took the id of the first tip with rows, so the new job found no earlier one in its topic. It did not watch that job's rows either.

**Fix.** Facts are made without the network, so they cannot know which id is the newest. They now list the tips under each id. Older exports are covered by [the keys in the topic](R4-K12-keys-after-an-old-export.md).

**Test.** `KeyedPartitionsTest.andInATopicThatWasMadeAnewUnderTheExportedJob`.
