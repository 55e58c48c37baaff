# A dropped state or field came back

**How it showed.** A stopped job was upgraded with `--drop seen`, and then to code that adds `seen`. Its first count was 75. With another type, both upgrades
were accepted and the job then failed.

**Cause.** A drop was only the absence of a name in the code. With no checkpoint between the two upgrades, the third revision loaded the first one's chunks.

**Fix.** Each revision records every drop so far, and chunks name a store or field with its count, as in `seen#1`. What has another count is not
loaded. The carry's watermark has a count too. A parameter's history gets an entry that ends the value. An upgrade is checked against the latest code, also if that is still pending.

**The option that lost.** Keeping drops in the record until a checkpoint has passed them mends the resume. But a remake, `takt replay`, `takt state` and
an export load older checkpoints too, and a replay passes over a revision that ran only empty batches. The count in the chunk serves them all.

**Cost.** The job's record is version 3. A job that has never dropped anything writes the same chunks as before; another rewrites each chunk's header,
which was not measured.

**Tests.** `DroppedWatermarkTest`, `CommandsTest`, whose model checks every row, and `HeirsTest.whatAStoppedJobHasDroppedStaysGoneForItsHeirAndItsReplay`.

## What an earlier release had dropped still came back

ef2796fd dropped a state or a field of a stopped job, and this release added it again, by an upgrade or by `submit --from`. It had its old values, since that record has no counts.
What an upgrade adds now counts as dropped once, which is true or harmless: the code before it wrote nothing under that name. So a job that has ever added a state has counts in its chunks.
If ef2796fd has both dropped and added it, the job goes on as that release would have, since its record no longer has the shape between them.

`UnknownDropsTest` shows it. On real clusters of both releases, all three ways were wrong before and are right now. Replays and remakes across such drops, with three of five disks emptied, gave the committed rows.
