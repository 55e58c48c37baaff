# Emptying the topic of keys let a repeat be scored twice

**Found by** the independent check of clients' records.

**How it showed.** An operator emptied `takt-requests-*` with a short retention, and the coordinators restarted. A payment of 30 s ago was then charged twice.

**Cause.** Only the topic's id was compared. A reader began wherever the log started, however young the missing claims were.

**Fix.** A reader that begins after offset 0 asks why. The missing entries were old if a tick has had them forgotten, if the first that is left is 12 hours old,
or if the brokers delete by an age of 12 hours or more and nothing speaks against that (see below). c9991584's limit took them if 512 MB are left and no tick is missing. Otherwise unknown keys get 429, until
ticks have passed the gap or the operator accepts the loss. A gateway that had read the entries goes on.

**Cost.** An operator who empties the topic when all its keys are old must accept the loss too. The log cannot show that they were.

**The first fix missed Kafka's usual recipe,** as the independent test of keys found: set `retention.ms=1000`, wait, and delete the setting. The broker's default
of 7 days then seemed to explain the gap. A limit of age is now not believed if the topic has the sizes that Takt sets when it turns that limit off, or if the
gateway's outdated index ends with a claim of less than 12 hours ago. So an operator's own limit that empties a topic which no coordinator serves also gets 429.
`aLimitOfAgeThatCameAfterTaktsSettingsExplainsNoPurge` and `anIndexTellsAPurgeFromAQuietDay` show it.

**What is left.** The brokers delete by age where Takt may not alter the topic, or where all its settings were deleted. To a gateway without an index, a log that was purged, or emptied by a broker whose clock is a day ahead, then looks like one that was
idle. To refuse there would stop every topic that had a quiet day. That needs a witness outside the topic, as does the deletion of both topics (N840).

**Tests.** `KeyLifetimeTest.noUnknownKeyIsTakenForTwelveHoursOnceYoungOnesArePurged`. `aPurgeIsNoticedAlsoWhereTheBrokersDeleteByAge` is expected to fail.
