# N311: with `accept=offset_gaps`, records that only one copy lacks are passed over

**How it showed.** A scripted leader lacked two offsets that both its followers had. Without the option the reader takes them from a follower. With it, it goes on after the gap. [K13](K13-gaps-in-offsets.md) names this as its cost.

**Cause.** The option sets the same `gaps` as accepted compaction, under which copies differ by right. So no other copy is asked. It takes brokers that serve a log with a missing segment; Takt's own rebuild it first.

**Why it is open.** Asking every copy costs two more fetches for each of Redpanda's transactions, and would stop such a job whenever one broker is down. It also needs a pin that tells the two kinds of gap apart.
Accepting only the gaps up to a named offset would do for a topic that was once compacted, but not for Redpanda. Neither was built.

**Test.** `FetchesTest.norIsOneCopysGapPassedOverWhereGapsAreAccepted` is expected to fail.
