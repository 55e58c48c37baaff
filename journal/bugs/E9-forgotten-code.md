# Many upgrades lost the code of batches that were still kept

**How it showed.** After 20 upgrades with 1 KB of options each, or one with 200 KB, lost output and state could not be made again, and `replay` refused those batches.

**Cause.** A job's record dropped its oldest revisions beyond 16 KB, and their jars were then freed.

**Fix.** A revision leaves the record only once a block, a `CodeArchive`, has it. The upgrade that would overfill the record first stores all revisions that no archive has, with
a link to the archive before. Jars and archives go only below the revision of the oldest manifest that is kept, which the leader reads from the log.

| option | why not |
| --- | --- |
| Keep all revisions in the record | It travels in each attempt's start, and upgrades would be refused at 600 KB. |
| Archive in the background | An upgrade that follows at once would find the record full. |
| One block for each revision | Each upgrade of a built-in job would wait for the store, and a look-up would walk through all of them. |

**Cost.** The jars of a job with many upgrades stay as long as the lineage, up to twice the retention, also those of revisions in between that ran no batch. The upgrade that stores
an archive waits for it, and so for a second host. Only an upgrade stores one, so each `resume --accept-replay` adds a revision to a full record until the next. The job
record's version 3 has one more field. Nothing was timed. What earlier releases have dropped stays lost.

**Test.** `ManyUpgradesTest`.
