# D3: three archives that looked healthy and gave no heir

## An empty file parameter

**Found by** the independent test of archives. After `takt set --file` with an empty file, `submit --from` ended with a `NumberFormatException`.

**Cause.** `Drafter` told a file from JSON by its having blocks. An empty file has none, so the cluster's own reference went into the description, and the reader parsed it as a size.

**Fix.** The writer gives `file:0:0`, as an export does. Archives that have the old reference need no rewriting: it names no block, so it is a valid value in the new job too, and the reader imports nothing for it.

**Test.** `ExportFolderTest.anEmptyFileAsVersion3HasItIsAValueOfAnyJobAndNeedsNoImport`.

## A job that had just been moved

**Found by** the independent check of records. A job from a stopped job's export lost its cluster before the archive had the sink's opening. The heir was refused, though the sink ended exactly at the checkpoint.

**Cause.** `SinkSeam` took a used sink only from an export of a stopped job. What it needs is that the exported job can add no row.

**Fix.** That also holds for a sink that is taken over unopened: its job writes no row before the archive has the opening, and the heir takes the archive.
Storing "my export was settled" in the description would have mended only new archives.

**Test.** `ArchiveInS3Test.soIsOneThatEndsWhereTheJobWasMoved`.

## A replica without the newest pack

**Found by** the independent test of the operator's tools. S3 replicates objects in any order, so the small description arrives before its packs. Nothing then named the older, whole checkpoint.

| option | why, or why not |
| --- | --- |
| Keep older descriptions as objects of their own | They arrive in any order too, and an older one lacks later changes. |
| Write a description only minutes after its packs | No delay is long enough, and an upgrade cannot wait. |
| Read the bucket's older versions | A replica need have none, and it takes a further permission. |
| **The description lists earlier checkpoints** | Chosen. One object has the newest changes and every point to start from. |

`EarlierCheckpoints` holds up to 8 of the last hour, with gaps that grow with their age, and the parameters' values since the oldest. The reader lists the store once, and takes the newest that is whole.
An heir carries its forebear's list over. An upgrade empties it, since a description has one revision: a replica that lacks the upgrade's jar or checkpoint is refused by the object's name, as is one that lacks a parameter's file.

**Cost.** Export version 4. A description grows by the names of those checkpoints' packs, and by the blocks of those that it no longer names: up to nine times its size where every checkpoint is full.
The archive keeps no pack and no input for longer than before.

**Test.** `PartialReplicaTest`.
