# A broker's fault moved records to later batches

**How it showed.** A broker that was frozen for 6 s changed 5 decisions and 24,379 of 59,945 scores against a calm run.

**Cause.** The clock closed batches whenever a fetch was empty. A stalled follower holds the high watermark, so records that the leader had were invisible. Producers that a fault had held up then sent
records whose batches were closed. A resumed job also raced its coordinator's first look at the source, and could run its backlog without an added partition.

**Fix.** The clock closes a batch only once the reader has reached the end of the leader's log as it was after the grace (`PartitionEnds`). After a stall, it waits for a record that was stamped
after the stall (`ProducerPatience`). A resumed job waits up to 5 s for that first look. With a wait of at most 5 s, 29 scores still differed, so a steady stream gets 35 s after a change of leader. That alone made it worse, with 20,641 scores. A worker that
waits is replaced after 4 s, and its successor knew nothing of the stall. A new reader now waits too, if its job stands just at a record of an earlier epoch. Waiting only while no record of the new
epoch had come left 45 scores, from a producer that was still sending its backlog. Up to 38 were left after that, since the wait ended with any record from after the stall, however old; it must now be prompt too. The same freeze then changed nothing, in two runs of two.

A producer that sends only now and then got 5 s at most, and none if its partition had been idle, though a frozen broker holds it for 30 s. What holds it up is the former leader's silence, which a reader can
see for itself. So `FormerLeader` connects to that broker and hangs up, and each of its partitions waits until 2 s after the broker has hung up too or refused, for at most 35 s.

A review of the code found four more cases, which tests on scripted brokers then showed.

| the record that moved | the fix |
| --- | --- |
| a partition's very first | An empty partition waits for its former leader like any other. |
| one that the first of two former leaders held up | A second change of leader had replaced the first. `FormerLeaders` keeps each, with its own 35 s, so that a lead that keeps moving cannot make the wait endless. |
| that of an idle partition which moved to a new reader while its former leader was frozen | The new reader takes each copy that is out of sync for a former leader, if the epoch has changed since the record before its start. Metadata gives no address for a broker that is down, so `TopicHistory` remembers it, or asks for the fenced brokers. It also remembers when the process first saw each epoch, so that a broker that stays silent costs a worker one wait and not one for each recovery. |
| that of an idle partition whose leader paused and kept the lead | The partition waits as long again as the answer took. That counts only what exceeds the quickest of the last three answers, since on a slow link each answer would begin a wait, and no batch would ever close. A pause of the reader counts too, because its broker may be on the same machine. |

On three brokers, a stock producer sent one record just after a fault, with `grace_ms=500`. These records were late, in one run each:

| the partition and the fault | ef2796fd | now |
| --- | --- | --- |
| empty; its leader frozen for 12 s | 1 of 1 | 0 |
| idle; its leader frozen for 25 s, and all workers restarted meanwhile | 1 of 1 | 0 |
| idle; its leader frozen for 1.3 s | 2 of 3 | 0 |

The first freeze above, under a steady stream, again changed nothing.

## Short pauses

A pause of under 250 ms still moved records, and so did one within the wait for an earlier pause. A wait after every hiccup had seemed too dear. But only a pause that is longer than the grace must be seen, and after it a record needs no more than its grace again.
A reader always has a request with each leader, so `BrokerPauses` takes an answer that is half a grace later than usual for a pause. During a grace a fetch is held for at most the other half. An end that was asked for within a grace after a pause
is asked for again. While held-up records keep coming, each begins a wait as long as the pause, until a later one comes. All that puts off one end by at most a grace and 250 ms, so pauses cannot renew each other without end.

A stock producer sent a record every 20 ms to one of four partitions, with the usual grace. One broker, two workers and all other nodes shared 3 cores.

| each figure is one run, and all but the first were on a busier machine | before | now |
| --- | --- | --- |
| late, of 1,200 records, in 30 pauses of 120 to 220 ms | 77 and 95 | 0, 5, 1, 0 and 0 |
| p99 from a batch's close to its commit, with those pauses | 266 and 301 ms | 321, 403, 360, 363 and 382 ms |
| the same without pauses | 93, 177 and 216 ms | 98, 205, 220 and 176 ms |

Until the run with 5, a second late answer, from a broker that was still busy, made the reader forget the records of the first pause. The two now count as one. Whether that is what made those 5 late, and why the 1 was, was not traced.

At first a held-up record began only another grace. With three brokers on those cores, 325 records were then late against 359. There each of the producer's requests took 30 to 50 ms, and it was 300 ms behind between the pauses too, so that setup shows
little. A lone record in each of 40 pauses was never late, with or without the fix.

## What is left

In each case every record is scored once, and all jobs on the topic agree through the stored cuts. Only a calm run over another copy of the producers' records differs.

| a record moves if | Takt's nodes can cause it | can it be fixed |
| --- | --- | --- |
| another producer's later record gets into the partition first | yes, a broker that holds up only one of them | No. A batch takes a range of offsets, so the record cannot be in an earlier batch than one before it. The log itself differs from the calm run's. |
| its producer is held up for over 35 s, or by something that the reader cannot see, or needs longer than the wait to send what a pause held up | only with a `request.timeout.ms` above the default, overloaded brokers, or a cut between a broker and the producer alone | No. Until the record comes, the brokers answer exactly as for a partition without producers, whose batch must close. Any bound lets a record come after it. |
| it is late by itself, and comes while the job is down or behind | yes, any worker's fault | Not on stock Kafka: the log is the same bytes whether the record came on time or late, and a calm run gives those two different batches. On Takt's brokers, [notes of arrival](#notes-of-arrival) moved other records instead. |

### Notes of arrival

A prototype (a6e83cb6, removed in 32d6f0e8) had Takt's brokers note each batch's arrival in its highest timestamp, which followers copy. A record that came late then counted as of its arrival, less the grace. Readers used the notes
either always, or only for what came while they were away. Two jobs read one topic with `cuts=none`, on one broker. These records, of 30, were not where a calm run has them, in one run each:

| the records and the fault | no notes | always | only while away |
| --- | --- | --- | --- |
| 1 s late; no fault | 0 | 0 | 0 |
| 1 s late; the job is stopped | 30 | 0 | 1 |
| on time; the broker is frozen for 1.2 s | 0 | 30 | 0 |
| on time; the broker is frozen, and the job is stopped | 0 | 30 | 30 |

So notes move punctual records to keep late ones in place. No rule can get both the second row and the last right, unless the broker knows why a record came when it did. Take a record that is stamped at 0 s and arrives at 1 s, while the job is down
and the broker is frozen until then. It may have been sent at once, or just before it arrived. Every node sees the same in both cases, and a calm run puts it in the batch of 0 s in the first and of 1 s in the second.

A broker that noted its own pauses, changes of leader and stalled followers could narrow that to the times of those faults. That was not built. It would still miss a cut between the broker and a producer, and calm runs would have to cut by the notes to
agree exactly, which changes what every job computes. Kafka's record batch also has no free field: its highest timestamp drives retention and the search by time for every other consumer, and a header would change users' records.

`LogAppendTime` makes the arrival the timestamp, for those who can do without
their producers'. With it and a broker frozen for 6 s, none of 400,000 records was late.

**Cost.** The question to the leader takes the place of the last empty fetch. While a follower has stalled, the job waits instead of going on. After a stall, a partition that has fallen silent holds the job for up to 5 s,
or 35 s if a steady stream ends just as its leader changes. Any partition that gets no records, even an unused one, holds the job for 2 s after its leader is killed, and for up to 35 s while that is frozen, cut off or without power. A new reader cannot tell whether the stream was steady, so it waits that long after any record that lies just before its start. In an upgrade whose load
ended with the stop, the job's last records came 32 s after the nodes had started.

A quiet partition costs one more fetch for each batch. A hiccup of its broker or its reader, of 25 ms or more, delays its batch by up to a grace, and by 250 ms more while held-up records come.

On a topic with an idle partition, a stall of 250 ms or more lasts twice as long, up to 5 s more, and that includes a reader's slow first answer. A worker that is new to a job cannot know when a lead moved. If a broker has been
frozen or without power for long, and one of its partitions has had no record since, such a worker holds the job for 35 s, once; for a killed broker, 2 s.

A worker's failure stalls no broker, so it begins such a wait only through a slow first answer to a new reader, or a pause of the worker that is too short to have it replaced. Three workers read a topic with three idle partitions of four, with all nodes on 3 cores. Each
run killed a worker twice, and froze one for 1 s and for 3 s. Batches were under 400 ms again after at most 1.9 s with one broker, and 4.8 s with three, which filled those cores. It takes a first answer of about 4 s, on a starved machine, to come near 10 s.
That wait was not capped, since the reader cannot tell its own slow start from a broker that holds producers up.

At first a worker that waited for over 4 s was left out of the job, as if it could not reach the brokers. That cost a rebuild and a twin, and lost what its reader knew of the stall. A reader now says that it waits by
choice (`SourceReader.isPatient`), and that time does not count against its worker.

**Test.** `PartitionEndsTest`, `FormerLeadersTest`, `PausedLeaderTest`, `BrokerPausesTest`, `ProducerPatienceTest`, `StandstillTest` and `AddedPartitionsTest`. What is left is marked in `FormerLeadersTest` and `AgreementTest`.

**Since then.** [K6](K6-the-brokers-clock.md) has the brokers stamp the topics that a submit creates. All of this applies only to other topics now, and no test is marked for it.

## On starved cores

The first freeze above once moved 5,059 rows again, at a load average over 100, and its logs were lost. It was provoked with busy loops beside ten nodes on four cores, while a consumer noted when each record showed. One run each:

| busy loops | late, of 60,010 | what the record shows |
| --- | --- | --- |
| 40 | 3,140 | The producer took so long to start that it began 3 s after the broker had woken. Its records showed 1 to 4 s after their timestamps throughout, against a grace of 0.5 s. No fault had a part in it. |
| 16 | 419 | The wait ran out about 2 s after the broker woke. The producer's backlog was then coming in, 5 s behind, and was gone 4 s later. Batches closed in between. |

The first is the assumption: with producers' timestamps, a producer delivers within the grace unless a broker holds it up. Which of the two the lost run was cannot be known.

The second was the documented limit, but one that the reader can see. Now each 250 ms that the producers gain during a wait give them 2 s more, up to 35 s after the stall. Renewing it for any late record would have held a job
for 35 s after each hiccup, if a producer's clock is behind. `ProducerPatienceTest.theWaitLastsWhileTheBacklogShrinks` has both. The starved run was not repeated with this.
