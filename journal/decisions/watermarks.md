# Watermarks, timers and windows

The problem: give jobs event time without giving up the rule that a batch's output follows from the log
alone. A replay may run only some key groups, on another placement, and its digests must add up to those of
the first run. And the fraud job, which uses none of this, must not pay for it.

All figures are from one shared 32-core AMD EPYC machine on JDK 17, at load averages of 14 to 80. They are
CPU time of the lanes' threads, good to perhaps 30%. Only the options with a figure were built; the others
were rejected on paper.

## The watermark

| option | why not, or why |
| --- | --- |
| greatest time seen, less the lag | One wrong timestamp makes all later records late. A slow partition's records are late too. |
| a median over partitions | It shrugs off a wrong timestamp, but in a backlog half the partitions lie behind it. |
| the least partition, from the current batch alone | A partition that misses one batch would stop counting. |
| the least partition, with each one's time in the carry | Every manifest and every message down the tree grows with the partitions. |
| **the least partition, with each one's time as state of its key group** | The carry is 17 bytes and a partial 16, and undo, checkpoints and moves need nothing new. |

Taking the least does not protect a job with one active partition. Until 0dc1a56 a partition's time leapt when three
records in a row agreed. That failed both ways: three wrong timestamps made all later records late, and a sparse stream's last
two records never counted. Any count has both faults, since a wrong run and a true gap look alike until later records come.

| option | why not, or why |
| --- | --- |
| a larger count | A sparse stream lags further, and a longer wrong run still wins. |
| let the watermark fall back | Windows could give two results, and timers have already fired. |
| one fixed wait | One wrong timestamp in a stream quieter than the wait ruins it, which three in a row did not. |
| never pass the wall clock | It stops streams that are dated in the future or run faster than real time, and does nothing for old data. |
| one waiting leap, restarted by each outlier | With 1% of outliers a true gap is never believed. |
| **a short stack of waiting leaps with votes, each waiting in proportion to the harm** | A mistake costs about the leap's size in late records, so a minute is believed in a second and decades never. |

The constants are judgement, not measurement. The unit tests hold the cases that shaped them: a device whose clock is stuck
(so records not ahead of the front have no vote), a wrong time zone in a quiet live stream (so the future waits longer), and
daily records read at once (so a usual step waits least).

Waits alone left a hole: three times a minute ahead, in a stream that was then quiet for six seconds, still won. Content cannot
tell that from a gap, but arrival can, and the batch's Unix time is an arrival time that is already lineage. So the wall clock came back,
as a ceiling: the watermark stays the lag behind the present. The objection to it is met by exempting a job whose partitions all
begin in the future. A stream that starts now and runs faster than real time does wait for the clock. We took that delay over lost records.

| option for what the ceiling leaves open | why not, or why |
| --- | --- |
| only after a partition has kept time for a while | It spares the fast stream, but the promise would have a hole at every start. |
| the delay between time and arrival as each partition's own ceiling | A replay that skips a night would lag by that night for ever. |
| fall back to the last time at which anything fired | No window would repeat, but three wrong times in different windows defeat it. |
| **in files, 100 votes before any leap** | Waiting costs only memory there, since the end closes all. A filter can make a file as sparse as any stream. |

Old data that is sent live has neither an end nor a useful arrival time. What it has is a habit. Asking 100 votes there would stall every
sparse stream, so only a *strange* leap is doubted: one that the partition's earlier records outnumber, and that is over four times its
recent widest. It waits its whole size, after which a stream in real time would have made the same gap. The price is that one record
far ahead no longer flushes a dense stream.

The exemption for jobs that begin in the future went too. Votes cannot guard it, since one wrong clock gives any number of them. A
partition that begins in the future holds the others only for the idle time, or it would stall the job until its time had come.

### Partitions that show no time

The least front ignored a partition without one. In a full topic whose second partition began a second after the first, all its
20 records were late. An unheard partition now counts, and one with unread input is never idle.

"Unread" was the trap. What a Kafka reader has fetched depends on when it runs: after a stall it sees records that a punctual run
would not have seen yet, would hold the watermark for them, and would give other output. The first fix counted input stamped before the
job's submit, and so made a backfill differ from the live run. Now it is the submit of the topic's first job, which is kept with the topic. That fact goes into the partial and from there into the recorded carry, never into state, so
a replay needs no new lineage. In live input, dropped records count as a sign of life only at a partition's start, and
for five minutes: in a topic that is keyed by type, a filter may drop all that a partition ever has.

### The rest

When all partitions are idle the watermark stays. Moving it with the clock would close the last windows, but
would also make a producer's whole outage late.

The carry holds two watermarks. With one, the result of a window that closes in a batch would be late for the
next stage's window in that same batch. Lateness is judged by the older one, and before the shuffle, so late
records are still whole although aggregates combine.

Sessions are the exception: only a key's owner knows whether a record behind the watermark lies in an open session. Such records
cross the shuffle whole, on an edge of their own. They are merged after all the batch's other parts, because a combined part's
origin depends on the placement, and with it whether the session was there yet.

## Timers and windows as state

A list of timers in each key's value would be rewritten for every new timer, which is quadratic for a hot key.
Instead each timer and each window is an entry of an ordinary keyed store, under its key and time. A heap for
each key group finds the due ones. It is not state: undo and restore drop it, and it is made again by a scan.
Sessions are the exception, one entry a key, because a session that grows would otherwise leave a cleared
entry behind for each record.

Nothing sorts the due timers across groups. What they emit has (operator, time, key) as its origin, and the next
stage's usual sort does the rest. A million timers due in one batch on one lane took 49 MB of state, and fired
in 0.21 s with a heap of 160 MB. On a local cluster of two workers, the batch in which a million fired and all went
to one key took 1.2 s, and no worker was suspected.

Timers that timers set after a bounded source's end could be dropped, as they may never stop. But the commonest
use, a timeout that is set again for the time still missing, would then silently lose its result. So they fire,
and a chain of 10,000 fails the job with advice.

## Combining before the shuffle

Merging all of a lane's records is right only if the merge is exactly commutative and associative. The first
thing that people aggregate is a sum of doubles, which is not: it would differ between clusters and fail a
replay's check. Merging each partition's records is the same on any placement for any function, so that is the
default, and `inAnyOrder` asks for more. After a shuffle there is no such unit, since the number of key groups
varies with the cluster, so there only `inAnyOrder` merges. Digests cover what goes into the combiner and each
entry's last value, never what lies between.

Counting on one lane, 8 partitions, 100,000 records a batch, windows of 10 s; ns a record, one run of a throwaway
program each:

| | 100 keys | 100,000 keys |
| --- | --- | --- |
| plain keyed state, no window, no combining | 116 | 216 |
| tumbling, merged by lane | 74 | 446 |
| tumbling, merged by partition | 67 | 545 |
| sliding by 1 s, merged by lane | 92 | 5,300 (a longer run) |
| sessions, merged by lane | 81 | 837 |

So the safe default costs little. Where keys hardly repeat within a batch, combining gains nothing and windows
cost twice what plain state does. Sliding windows then pay for each of a record's ten windows. Not tried:
prefetching in the window stores, and keeping panes in place of windows.

The ad-campaign job (`AdCampaignBenchmark`, one lane) took 137 to 248 ns an event without decoding, and 1,520 to
1,740 ns with the decoding of its JSON.

## The cost to the fraud job

`LaneBenchmark 2 400`, just before and at ddb1c1a, four runs each in turn: 714, 778, 737 and 787 ns an event before;
810, 762, 776 and 750 after. The medians differ by 2%, well within the spread.

## What the simulator found

A job with all these features, held to a plain loop of its own, failed 9 of the first 600 seeds.

- Two were a bug that only a job whose records skip a stage can show. A replay that was broken off left parcels
  waiting for their stage, and the next replay sent them too (92a9b54).
- Seven missed the catch-up limit. The wrong guess was that empty batches are cheap. They are when batches
  overlap, but with a watermark each costs a trip up and down the tree, and the committer leapt only over gaps of
  more than 257. Since no worker starts a batch before it has the carry, the root can name the next batch along with
  it, and leap over a gap of two (db8837c). That left one, in which the scenario gave the job a backlog of a
  hundred bursts with timers and allowed no time for it; the scenario was changed.

After that, 400 new seeds, about a fifth of whose jobs are this one, all passed. On real processes the same job gave the
plain loop's digest in all 1,501 batches, twice, each time with one of three workers killed. Its source was
unpaced, so those recoveries rebuilt every key group; only the simulator has rebuilt some of them.
