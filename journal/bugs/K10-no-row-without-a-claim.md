# K10: a restore without claims repeated a sink's first rows (the rest of N120)

**How it showed.** A cluster was restored from a backup that was older than a job's first row. If the job had made no claim and listed no batch, it opened its Kafka sink
under a new producer id, and wrote its first batch again. [The earlier fix](N120-sink-after-a-restore.md) left this open.

**Cause.** The claim was optional in three ways: the login lacked an ACL, a policy refused the topic, or the brokers could not make it just then. Each went on with a line in a log, or none.
And ef2796fd made no claim at all.

**Fix.** No row is written without a claim. A submit is refused unless `TOPIC._claims` is there and usable. A publisher that cannot claim waits, `waiting_for` names the topic and the way on, and the
output stays in the store. The three exceptions are gone, with the flag that told a first claim from a later one.

That does nothing for a claim which an earlier release has left out. A pin now says that its job always claims (`claimed`, version 4). The opening of an older pin waits if its topics have records, until
`accept_repeats` (`UnclaimedRows`). Nearly all such jobs stored their opening before the upgrade, and never get there.

| option for an older pin | why not |
| --- | --- |
| Trust it if `TOPIC._claims` exists and has no claim of the job | The operator may have made the topic, or added the ACL, a minute ago, because the restored job asked for it. |
| Compare the rows with those of the first batch | A restored job may cut that batch elsewhere, and a row's bytes differ between releases. |
| Wait whenever the topics have records | Chosen, but for a sink of 0dc1a56: it always has records, and opens only after the upgrade, so each such job would wait. |
| For 0dc1a56, look at each partition's last record batch | Chosen. That release wrote in transactions, and an opening's rows come later and in none. |

A job from an export that 721f7938 submitted into the exported job's topics is exempt, since that submit demanded the topic of claims.

**Left.** A sink of 0dc1a56 misses a forgotten opening of ef2796fd that listed nothing, if another producer has since written a transaction, or a record without a producer id, after its rows in every partition. Only
a reading of the whole topic could narrow that, and it could not tell 0dc1a56's transactions from others'.

**Cost.** Who creates a sink's topics by hand must create `TOPIC._claims` too. The ACLs that the manual lists cover it. A job of an earlier release that had not begun to publish, in topics that others use, waits for one
`takt reconnect`. So does one of 0dc1a56 if an idempotent producer wrote last in one of its partitions. A write costs nothing more.

**Tests.** In `SinkSuccessionTest`, `aSinkWaitsForATopicOfClaimsThatCannotBeMade` replaces the test that asserted the opposite, and `orThatItsLoginMayNotWrite` is new.
`aSinkOfAnEarlierReleaseThatHasRecordsOpensOnlyOnceRepeatsAreAccepted` replaces the one that was expected to fail, which wanted such rows told from others'. `SinkOfVersion1Test.orWaitsAtItsRowsIfThatHasListedNothing`.
