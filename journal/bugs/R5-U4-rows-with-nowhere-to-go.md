# X8, U4 and D4: rows that missed their sink

**Found by** ordinary use and by reading, at 2b5a7ad3. **State:** fixed, or refused.

## A large row

**How it showed.** A row of 1.5 MB went to the rejects of a topic that the submit had made. That had Kafka's default limit of 1 MB, and a record may have 8.

**Fix.** A sink makes its topics with 16 MiB, the most that it writes at once. 8 MB would not do, since text is longer than the record. A service that refuses the setting keeps its default, and the row is rejected by name.

The packer fills a record batch up to the limit, so ordinary rows would have gone in batches of 8 MB. In such a topic it keeps to 1 MB, as before, unless one row needs more. At first it did so for every topic, which changed what users get who chose a larger limit.

A topic may also have been made for another job's source, or by an earlier release. On Takt's brokers, a submit or an upgrade raises such a topic if it still has the default.
Raising the default of Takt's brokers would also have reached the topics of jobs that run. It was left: during a rolling upgrade the brokers would differ, and each job would pause for each change that it saw.

**Test.** `SinkReviewTest.aTopicThatTaktMakesTakesARowOfEightMegabytes`.

**A lead that stays as it is.** A job that is restored from a stopped job's archive does not at once take a limit that was raised during the stop. A resume is not written to the archive first, so the original job may have written the next batches under the old limit. Both jobs number rows by partition, and one row in another topic would shift all later ones.
A reject by name is the lesser harm, and is that of [any raised limit](R4-D11-raised-limit.md). `SinkReviewTest.eachBatchKeepsTheLimitThatItHadAlsoInAnHeir` holds the rule.

## An added output

A jar's sink keeps its outputs for life, so an output that an upgrade added stayed in the store, and expired there. The command said so only afterwards. `UpgradedOutputs` now refuses, unless the upgrade says `--sink OUTPUT=store`.
That travels as the option `takt.store`, like `takt.drop`, and the leader takes it out before it stores the code. **Test:** `ChangedSinkTest.anOutputThatAJarsSinkCannotTakeMustBeGivenToTheStore`.

## An old export's order

An export of c9991584 has the outputs in the code's order, and a jar's sink has them in the first code's. The verdict was to refuse it for an upgraded job, but such an export has no revision, and a swap leaves no trace. So it is refused for any jar's sink without a name that has the job's rows, even with one output, since an earlier one may have been dropped.

Exports of 2b5a7ad3 left the order out if it was the code's. They are known by `hasStrictJar`, and new exports always have the order. The way on is a new export, or `--output-order`, which the command writes into the export that it sends.
**Tests:** `RestoreTest.alsoFromAnExportOfAnEarlierRelease` and `andOneThatAnUpgradeHasDroppedKeepsItsIndexThere`.
