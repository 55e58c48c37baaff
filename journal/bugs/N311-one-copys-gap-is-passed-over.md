# N311: with `accept=offset_gaps`, records that only one copy lacks are passed over

**How it showed.** A scripted leader lacked two offsets that both its followers had. Without the option the reader takes them from a follower. With it, it goes on after the gap. [K13](K13-gaps-in-offsets.md) names this as its cost.

**Cause.** The option sets the same `gaps` as accepted compaction, under which copies differ by right. So no other copy is asked. It takes brokers that serve a log with a missing segment; Takt's own rebuild it first.

**Fix.** A cursor stops before an accepted gap until most copies, and all that are in sync, have shown that they cannot give its records. A copy that has some is read.

| option | why not, or why |
| --- | --- |
| Ask the other copies at each gap | Two more fetches for each of Redpanda's transactions. |
| **Let one answer speak for all its gaps** (`GapsByCopy`) | 500 gaps, and a loss in each copy, take under 20 fetches. |
| Wait for every copy | One broker that is down would stop the job. |
| Tell compaction from other gaps in the pin | It is not needed. The copy that is least compacted is read. |

**Cost.** A stretch with gaps is fetched from each copy, and a live job waits at a gap until the followers know that the next batch is committed. No real Redpanda was tried.
Records are still passed over if most copies have lost them while the last is out of sync. The option accepts that.

**Tests.** `FetchesTest.norIsOneCopysGapPassedOverWhereGapsAreAccepted` and the three after it.
