# Rows that reach no topic

**Found by** reading the manual. **State:** no fix is possible for a large row. A new output is fixed for Kafka, and open for a jar's own sink.

**A row over the limit.** The broker refuses it in any request. Pieces or a pointer would be other records than the row, and waiting would let one row stop all others. It cannot follow once the limit is raised, since later rows of its key are there.
So the reject names it and `takt read` has it. Later rows [take a raised limit](R4-D11-raised-limit.md).

## An output that an upgrade adds

**How it showed.** Its rows went only to the store, and expired there. After a submit they would have gone to `TOPIC.OUTPUT`.

**Cause.** A sink's plan numbers its logs, and never changed.

**Fix.** The upgrade makes and checks the topic as a submit would, and pins its part of the plan (`AddedTopic`). A publisher that finds the stored plan without it extends the progress, with no rows before the mark.
The extension depends only on the pin, which an archive has before the new code runs. So an heir extends an older progress in just the same way.

The logs of the rejects and of the list of batches get other numbers, so a publisher that has slept through the upgrade is kept out in three places.
It gets no batch of the new code, it can neither read nor change the extended progress, and its news is ignored.

| other design | why not |
| --- | --- |
| A further sink of that name | `TOPIC._batches` would not cover its rows, and each later `reconnect`, export and heir would need another address. |
| Refuse the upgrade | The manual allows it. |

**Cost.** Such an upgrade now needs the brokers, and the topic or the right to make it. The pinned sink and an export's facts have `added`, within their unreleased versions, and message 200 has the number of logs.
The rejects and the list of batches are read for gaps once more.

**Still open.** A jar's own sink was promised the same outputs for life, and may go by their indexes, so it would need a new method to agree. That was not tried.
An output also stays in the store if it was added before all nodes ran this release.

**Tests.** `AddedOutputTest`, `SinkReviewTest.anHeirExtendsAnEarlierPlanAsItsForebearHas`, and the upgrades in `HeirsOnKafkaTest` and `ArchiveInS3Test`.
On Apache Kafka under load, four upgrades with a frozen worker each, a kill and an emptied partition left all five topics equal to the store.
`ChangedSinkTest.aJarsSinkGetsAnOutputThatAnUpgradeAdds` is expected to fail.
