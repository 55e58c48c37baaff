# N120: after a restore, a Kafka sink dropped rows of new batches

**How it showed.** A tester of the operator's tools restored a cluster from a cold backup while the brokers kept their topics. 80 of 98 rows of input that was sent after the restore never reached the sink, and `TOPIC._batches`
lacked hundreds of batches. In another run 18 rows came twice. `takt stop` succeeded each time. With a backup from before the sink's opening, everything was published twice.

**Cause.** A publisher took whatever a log has under the job's producer id for its own next entries, and passed over that many. Batches that are committed again have other counts: a `set` may be lost, and a backlog merges
empty batches into runs, each of which is one marker. The surplus came out of later batches.

**Fix.** Before a publisher starts, it reads the markers beyond the stored tip (`Logs.listedAfter`) and holds them against the commit log (`ListingCheck`). A marker has its batch's digest, so it vouches for the rows.
If one differs, or is of a batch that is not committed, the job fails and names the batch. Nothing is written or stored before the check, so a resume fails again. The way on is an export and a new sink.
An opening starts its first look 10,000 offsets before the end of `TOPIC._batches`, or where that ended at the submit if that is earlier (`markers_end` in the pinned sink). It so meets the markers of an opening that the restore has forgotten.

Going on in the same topic cannot give the right answer where the rows differ, since consumers have seen the others. Where only the runs of empty batches differ it could, but a marker's sequence would no longer follow from the commit log, on which
every refill rests. Such a job fails too.

**Rows of a batch that was never listed** have no marker, and were still passed over by count. A manifest now names the attempt that committed it. A [notice](N140-writers-give-notice.md) comes before every write to a log,
and is given only for a log whose entries are all explained. A restore forgets later notices and starts a higher attempt. So a log's entries count as a batch's only if the log's notice is at least that batch's attempt, or
a marker vouches for the batch (`ForgottenEntries`). A log with more entries than all committed batches give it fails the job too. A publisher's first look also waits until what the leader already has is on all copies,
since such a row would otherwise turn up after the notice.

| option | why not |
| --- | --- |
| Compare the rows themselves | The text of a double may differ between machines, and a row's bytes between releases, so healthy jobs would fail. Rows that have expired, or that a quota holds back, cannot be read. |
| Have the first publisher store where its attempt began | An attempt may commit and end before that. |
| **The attempt in the manifest** | Chosen. It needs nothing of the sink, so it covers a user's `LogSink` too. |

**A forgotten opening that listed nothing** has no marker either. The restore forgets its producer id, and a row does not name its job. So a publisher claims an opening's first batch in `TOPIC._claims`, as a
[job from an export](W5-sink-topics-and-rivals.md) does, and the second opening's claim is refused. The submit creates that topic beside the others. A first attempt left that to the claim, which then took 718 ms where the first look and row took 139 ms.
If the topic is missing and cannot be made, as with one of three brokers down under ZooKeeper, the job goes on without a claim.

**A pin of an earlier release** has no `markers_end`, so its opening reads `TOPIC._batches` backwards, all of it if need be (`EarlierMarkers`). A first attempt had each publisher's first look do that. Now only the opening reads, and stores where the looks begin.
A try that fails or has read for 20 s is continued by that worker's next. A job of 0dc1a56 has up to 60 million markers of its own, without a header. Every opening comes after the last of them, so the reading ends there, or 10,000 offsets before the end if that is earlier.

Each of these ran once with real jobs, on three busy cores. No brokers under ZooKeeper were run.

| case | result |
| --- | --- |
| a restore from before the opening, with the markers deleted | The job failed at its claim, and no row came twice. |
| a restore of a job of ef2796fd, with 50,000 markers of others since | It failed at its marker, and no row came twice. |
| one of three brokers killed before the opening, for a new job and one of ef2796fd | Both claimed and finished. |
| a job of ef2796fd on a topic of 5 million markers, and a worker killed before its first row | It finished 14 s after the cluster's start, with each row once. |
| a running job of 0dc1a56 through the upgrade, a resume, an export and an export of that | Each row came once. |

**Left then,** and [closed since](K10-no-row-without-a-claim.md). A forgotten opening that has neither claimed nor listed a batch is missed, and the rows of its first batch come twice; none is dropped. ef2796fd made such openings, and so does a job that cannot have `TOPIC._claims`.
Nothing in the brokers tells those rows from another job's. A job from an export of the restored job
does not look for unlisted rows, so give it a new sink. A broker that refuses for good to tell its own end is not asked to have it on all copies.

**Cost.** A job whose sink is ahead of its backup fails after a restore. Each start of a publisher takes four more requests to the leader of `TOPIC._batches`, and writes no row while that is away. A write takes none more. That was not timed.
A submit asks once more where `TOPIC._batches` ends, and every new pinned sink has version 3, which ef2796fd does not read. An opening reads all that others have listed since the submit.
Every sink has the topic `TOPIC._claims`, and each publisher's first row waits for a claim. A user's `LogSink` gets `claimFrom(0)`. A forgotten opening that claimed and wrote nothing fails the job too.
The log segment has version 3, with one or two more bytes for each manifest. A first look at a partition takes one more request, which partitions share. A publisher that finds another attempt's rows reads the progress once more.
Unlisted rows fail a restored job even if it would have made the same ones.
It also failed a job that ef2796fd took from an export, until [N142](N142-exported-markers.md).

**Tests.** `SinkLossTest.aRestoredJobFailsBeforeItWritesARowToASinkThatListsForgottenBatches`, and in `SinkTipsTest` `theMarkersAfterATipAreReadWithTheirIndexes` and `aJobThatHasForgottenItsOpeningIsRefusedAtItsOwnMarkers`.
For unlisted rows, in `SinkLossTest`: `norToOneThatHasOnlyRowsOfAForgottenBatch`, `aForgottenRowIsNotTakenForTheJobsNextHoweverOftenThatIsResumed` and `norAfterAnAttemptThatHasCommittedAndNeverSeenTheSink`;
and in `SinkOnFailingBrokersTest`, `aFirstLookWaitsForARecordThatOnlyTheLeaderHas` and `aFirstLookFailsWhileTheLeadersOwnEndGoesUnanswered`.
For the claim, `SinkLossTest.soDoesANewJob`, and in `SinkSuccessionTest` `aForgottenOpeningIsNoticedThoughItHasListedNothing` and `aNewSinkDoesNotWaitForATopicOfClaimsThatCannotBeMade`.
For markers far back, there too `orThoughOthersHaveListedMuchSince`, `alsoIfAnEarlierReleaseHasTakenTheSubmit` and `thatReadingGoesOnWhereItsLastTryStoppedAndNoLookRepeatsIt`, and `SinkOfVersion1Test.itsOpeningDoesNotReadAllOfTheJobsOwnMarkers`.
