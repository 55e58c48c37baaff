# N541: a standby's lag became the cluster's, and records went in early batches

**How it showed.** In [the outside check](../measurements/outside-check.md#with-the-new-parts-together) with seed 946333, which had [N451](N451-records-before-their-turn.md)'s fix. 721f7938 had created the topic, so it had its producers' timestamps.
283,160 records were before their turn, and the status counted 106,722 more late records than there were. None was lost or repeated, and a backfill agreed.

**Cause.** All nodes were killed and restarted. One coordinator led for 2 s, and then the other took over.

- From then on, the least time from a batch's `committed_at_ms` to its reader was 486 ms, where it had been 5. So the cluster's clock was 480 ms behind, also under the next leader.
- Records were early in all six partitions, mostly by up to 0.7 s, from the moment when the job had caught up.

A follower takes the earliest time that an answer allows. A standby that has had only a slow answer so leads with a clock that is behind, and a leader gains only 1 ms in 30 s. Producers' timestamps then look over 200 ms ahead, and are ignored.
Every batch also closes that much later, for four hours. The slow answer itself is in no log; the test gives the same lag from one.

**Fix.** A node that takes the lead goes ahead to its machine's time, if all its recent answers allow that time.

| option | verdict |
| --- | --- |
| Lead only after a quick answer | The leader that could give one may be dead. |
| Take the middle of the round trip | It halves the error, and may put the clock ahead, which closes batches early. |
| Slew faster | A leader's wrong clock would drag the cluster along as fast. |
| **The machine's time, if the answers allow it** | It is exact where clocks are right, and a wrong one moves the time by a round trip at most. |

**Test.** `SlowTimeAnswerTest.aStandbyThatLeadsAfterOneSlowAnswerKeepsTheClustersTime` stayed at -479 ms. With the fix, [the same check](../measurements/outside-check.md#with-the-new-parts-together) kept both goals. It had more cores, so it may not have met a slow answer.

## The rule itself

That closed one way in, as N451 had closed another. A new leader whose own clock is wrong still kept its lag, and any lag of over 200 ms moved every record. The flaw was that one clock judged a timestamp, though two clocks cannot show which is wrong.

Now a producer's record that is up to 30 s ahead stays unsealed, with all behind it, until its time comes. Meanwhile the partition is sealed before it, as if it were quiet. Its timestamp is ignored only if half of the first 16 or more that wait, or of all if they
are fewer, are over 200 ms older (`FutureRecords`). No clock has a vote. Only proposals change, so stored seals mean what they did.

| option | verdict |
| --- | --- |
| Believe producers up to 30 s ahead, as brokers are | One stray record takes its whole partition 30 s ahead. |
| Judge by the later of the cluster's clock and the machine's | A worker with a fast clock then believes strays, which is a new way for a fault to move records. |
| Ignore it once any later record is due | Under a lagging clock, each late record would move all that wait. |
| Only records that are due may vote | Written first. Under a lag of 5 s a stray is then outvoted seconds too late, and those behind it are late. |
| **Records vote by their timestamps alone** | Records that are in order keep their batches under any lag up to 30 s. |

**The price.** A stray record that nothing follows waits for its time, where it was answered at once. So do the records of a producer that is ahead and writes most of a partition, and the others' records between them.
A record that is ahead and is followed mostly by late ones cannot be told from a stray. That is [N242](N242-future-time-while-down.md)'s ambiguity, and stays an assumption.

**Test.** 10 of the 14 cases of `FutureRecordsTest` failed with the old rule.
