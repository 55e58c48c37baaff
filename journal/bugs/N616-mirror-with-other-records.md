# N616: a mirror's aborted and repeated records were scored

**How it showed.** The first run with MirrorMaker 2 scored 100 aborted records, which it copies as ordinary ones by default. After a restart it also copies some records twice. A submit noticed that only at the job's very place.

**Cause.** The submit checked one record in each partition, and trusted the rest.

**A wrong guess.** "Nothing in the mirror shows it" is true of each record. But the job knew its own topic, and a repeat has a shape.

| what | how it is told | the submit |
| --- | --- | --- |
| The mirror copies aborted records. | The landmarks keep one aborted record from near a position, and the mirror has it. | is refused |
| It leaves them out. | It lacks that record, and has earlier and later ones. | goes on |
| The topic has transactions, and neither is shown. | A batch near a position was transactional, or the brokers remembered such a producer. | is refused, since nothing can check it |
| The mirror repeats records after the place. | A stretch with several timestamps comes twice in a row, or the mirror ends in its second copy. | is refused |

`accept=inexact_mirror` goes on in each case, with a notice.

To drop the repeats was not built. A producer that sends a stretch again with its timestamps leaves the same records, and the lost job scored both. Only a person knows which it was.
To list all aborted records in the archive would not help: those that matter come after the checkpoint.

**What cannot be told.**

- Aborted records, if the topic showed no transaction at the checkpoint.
- A repeat of one record, or of records of one millisecond. Producers send such twins too.

For each there is a sound topic with the same records and the same landmarks, and the original is gone. Any rule that refuses the one refuses the other.
The job's rows are right for the log that it was given, as in a run without faults, so by [the rule](../decisions/assumptions.md) this is other input, like a producer's repeat (E7).

**What is not searched.** Records that reach the mirror after the submit are ordinary input, as on any topic. The search also ends after 512 MiB in all, so that a submit ends. The submit prints both.

**Cost.** Each archived checkpoint asks the leaders for their producers. A submit reads up to 512 MiB twice more. Neither was timed.

**Tests.** `MirrorTest.aMirrorThatRepeatsLaterRecordsIsRefused` and `aMirrorOfTransactionsIsRefusedUnlessItLacksAnAbortedRecord`.
