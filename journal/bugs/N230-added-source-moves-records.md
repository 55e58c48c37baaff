# N230: Adding a source to one job moved another job's waiting records

**How it showed.** A tester of the connectors stopped a job that reads a blocklist, blocked ten cards, and had another job go on from an export with that topic as a new source.
On its resume the first job got all ten blocks after their payments, and approved those. It took no fault.

**Cause.** A reader whose job has cut earlier batches without any seal stores one for its start: no record from this offset on is earlier than this batch. That is true of a new partition, and after
the topic of cuts was deleted. For an added source the offset is the topic's first, so the seal moved all that nobody had cut yet. With `start=latest` it moved those records the other way, to
the export's time. A seal for the cap did the same in the middle of a long history, and so did any reader that restarted while the cap had put records off.

**Fix.** `PartitionSealer` keeps its start apart from the seals. A reader of an added source, or one at a position that the cap ended, stores no seal for its start. It proposes the seals
that a backfill of the topic would, and only its own job counts earlier records in the start's batch. What a stored seal means has not changed.

**Cost.** A backfill no longer repeats where an added source's history went, if no job had read that topic before: it cuts that history by its timestamps. It never did on a topic that others read.

**Test.** `AddedSourceTest`, and `SealsTest.aSourceThatIsAddedGetsItsHistoryFirstAndMovesNoRecordOfAnotherJob`.
