# W13: input was changed in silence

The fixes that change how a record is read apply from `Semantics.V3`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A double in a Protobuf `int32` read as 0, 5,000,000,000 as 705,032,704, and two Latin-1 names as one. | The library's parser is lenient. | `ProtobufMisfits` marks such values at any depth, and a marked field that the job reads is a reject. Avro's `int` and `boolean` had the same fault. | `MisfitsTest` |
| A `long` grew a thousandfold when its schema went from `timestamp-millis` to `-micros`. | Logical types were ignored for numbers. | The units of the latest schema are pinned at submit. A field without one takes that of the first stored schema that has one. | `MisfitsTest` |
| One flipped bit in a `.gz` file committed wrong rows before the job failed. | The checksum comes last. | A file is unpacked to its end before its first record is used, and at submit for the first 32 MiB. | `FilesTest.aDamagedGzipFileIsRefusedOrGivesNoRecord` |
| A file that was replaced with the same size and time gave rows of both. | Size and time were trusted. | `FileGuard` checks the checksum once on each worker, and whenever the inode or its change time differs. | `ChangedFilesTest.aFileThatIsReplaced...` |
| A file beyond the first GiB was replaced before a worker opened it, or between an export and its submit. | It had no checksum. | Every file has one. The identity keeps its old form and gets one more entry, so earlier exports still fit. | `ChangedFilesTest.aLargeFile...` |
| A file that `cp` wrote over with its own content during a read ended early, and the job finished without the rest. | The checksum was right again after the read. | A read counts only if the file's stamp is the same before and after it. Otherwise a recovery repeats it. | `ChangedFilesTest.aFileThatIsWrittenOver...` |
| The optional `fee` read as zero beside the column `Fee %`. | No field resembled that name. | Such a name refuses the file, or rejects the record. Reading it would be a guess: `Fee %` may be another thing than `fee`. | `FilesTest.anOptionalFieldIsNotZero...` |

**Cost.** A Protobuf record is walked twice. A compressed file is unpacked twice, and each worker reads its checksummed files once more for each load of the job.
None of these was timed. A submit takes as long as reading all its files on the coordinator, where it read 1 GiB at most, and a recovery reads whole each file
that moves. A worker that is interrupted in that reading starts it anew. Comparing change times would have needed no reading, but cannot tell a sound copy on a
new worker from another file.

## A unit without stored answers

With `cuts=none`, and in every range, each worker took the first unit that it met, if the latest schema at submit gave the field none. One worker then read milliseconds and another microseconds.
The only order that they share is the registry's. So the oldest version of `TOPIC-value` with a unit decides, and milliseconds if there is none. A range first follows the answers that the live job had stored.

Subjects that are named after records were left out, since two types of record in one topic could then each keep a unit of its own. So such a job rejects microseconds in a number, by name, and an `Instant` reads them.
A worker reads the subject's versions again after each new id, if the job needs a unit that is not pinned. `TimeUnitsTest` has the cases.

## Files that an earlier release took without a checksum

A file beyond the first GiB that was replaced before a worker opened it passed by its size and time. Its content at submit is stored nowhere, but the inode's change time cannot be set. So such a file is read only
if that time lies before the job's submit ([N77](N77-untouched-file-refused.md)). Otherwise the job fails, and `takt reconnect` takes checksums once the operator vouches for the files. `ChangedFilesTest` has the cases.

The cost is that a sound copy on a new worker, a link or a change of permissions stops such a job once. Taking checksums by itself at the upgrade would have vouched for a file that was already another.

Nothing can show whether a copy that was made before the submit had the submitted content, nor a file that an operator names to `reconnect` or to a submit from that release's export.
