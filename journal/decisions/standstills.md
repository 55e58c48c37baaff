# Saying why a job stands still

**Problem.** At 0dc1a56 a job could stop for good while its status said "running". One of four workers that lost its links to
the brokers stopped all commits for the 120 s that we waited, and a sink that was down for 30 s showed nowhere. The leader
had a short reason for a few cases, and only the status page showed it.

## Who knows the reason

| option | verdict |
| --- | --- |
| Each part reports its own waits | It gives the best sentences, but a part that stops in silence is the one that does not report. |
| The leader watches progress and guesses | It misses nothing, but can only say "the workers". |
| **Both** | A reason that a node has held for 2 s comes first. Otherwise the leader speaks once the log or the sink has not moved. |

The second half paid at once. Within an hour the simulator's check, "the job moves or says why not", and the sentence "waits for its
sink" had shown three stalls of the new publisher that reported nothing themselves.

**How clients hear it.** We first meant to store the sentence in the metastore, which `takt status` reads anyway. But a full
or silent metastore is one of the reasons, and a stored sentence outlives its leader. So a client asks the leader with one
message, beside the pings, and words the case of no leader itself.

## A worker that alone cannot reach the source

| option | verdict |
| --- | --- |
| Move its key groups away, as for a starved machine | A move is limited in bytes, so it takes several attempts, and none of them commits. |
| **Count it as lost to this job** | It needs no new path: the worker's session reads as absent, and the usual rebuild runs. |
| Let it back after a time | Each wrong return stalls the job for 4 s again. |
| **Let it back once it can do the read that it was stuck on** | It needs nothing new of a source. Asking for the partition count would pass with one broker of three in reach. |

The same cut now costs about 4 s without a commit, and the rows are exact.

A partition without a leader looks the same as a cut-off worker, and the blame then follows the partition. So the wait is 15 s
where many complain, and at least half of the workers always stay.

**Wrong guesses.** The simulator found that a resumed job waited 4 s for the excluded worker to "load". And a job of one worker
whose committer could not reach the metastore chose that same worker for ever; it is now excluded in the same way.

## What 13,500 seeds left

One earlier seed had a job that never finished stopping. A stopping attempt reads nothing, so a worker's old complaint about the source was never
cleared. With one real complaint more, over half of the workers complained, and nobody was left out. Such an attempt now probes the source.

With that fix, seeds 10,000 to 21,999 had nine failures. Seeds 5,000 to 6,499 had none just before it. None of the nine was a wrong row.

In seeds 18185, 19024 and 20060, lost output was [made again too slowly](lost-copies.md#output).

In seeds 11387 and 14412 the sink stood still while one publisher was cut off from all workers. The job ran no more batches, so no shuffle
noticed. A publisher that is held up now calls the workers that it waits for, and accuses them as the shuffle does.

We took 11575, 13306, 15499 and 21008 for a slow sink, but three of them had none. All had tasks of up to 3 ms, so a batch took about 500 ms to
its commit, and the window of 12 batches allowed 24 to 50 a second with lanes half idle. A wider window alone changed nothing, since a worker
also overlapped at most 12. Both now grow in a deep backlog of light batches, and the last three seeds pass. **11575 still fails**, at 178 of
203 batches: it is resumed 2.1 s after the storm, takes 4.7 s to leave out a worker without its source, and its lanes are then the limit.

In 2 of 7,000 later seeds a job that was wanted back stayed `stopping`. Its sink was not stuck, as we first thought, but slow, and `resume` was
refused until the stop had ended. It now takes the stop back.

## What 100,050 seeds left

Seeds 1,000,000 on, at a728a8cd, had five failures. Since a seed means one run only at one commit, each fix was tried on that commit.

**1015558: the wrong one of two.** One of three workers was cut off from the other two. It and its partner in the job accused each other
equally, and the sound one was put out. When the accusations then fell on the right one, only one other worker was up. So it got no quarantine,
counted as needed, and was back in 60 ms, ahead of the sound one. A second verdict now ends the quarantine that the first began. The test for
this showed another way to stall: with rows that need no store, the cut-off worker ran the job alone, until the sound one rejoined and both stood
still again, 10.4 s after the cut. When the loser of a tie returns, the winner is now pinged through its peers. The test's two cases catch up in
5.7 and 2.1 s, against 7.9 and 10.4 s. Pinging every accused worker through a peer would avoid the first wrong verdict too. We did not try it,
since a new link among 600 workers can take 3 s to open, and sound workers would be evicted.

**1085226: each job learned it for itself.** One job had left out a worker that could not reach the source. Another had just given that worker
partitions, and waited its own 4 s. A worker that another job goes on without is now left out as soon as it complains, if few others do. It still
has to complain, since jobs may have different sources.

**1043869: no loss.** The job was stopped, with a retention of 0. The check listed both checkpoints at 10.84 s, and by 10.94 s retention had dropped
the older, as it may. The check went on waiting for it. The latest checkpoint was whole: the seed passes if the check forgets what the head no longer names.

**1033388: slow, and not stuck.** The first batch after an outage had 103 KB of rows, and the seed gave the publisher 2,000 bytes. Each pass reads the
whole batch to keep a few rows, so the work grows with the square of the batch. With no limit the stop ends after 73 s. Sorting on disk would
cure that, and is not built. Meanwhile the status blames the sink.

**1029620: not fixed.** The storm let no batch commit, and no coordinator led until 2 s after it. The backlog had a pause of a million batches after
every third, and six slow workers ran 14 busy batches a second while 10 arrived. With no limit the job is on time 14 s after the storm. We suspect
the batches that workers begin beyond each pause and then drop, but have not measured that.

## A user's sink

Only the engine's own publisher said why it stood still, and made way when it was cut off. Any failure of a shard could simply count as "cannot
reach", but an outage of the database would then evict one worker after another. So another worker must first succeed with the one call that
every sink has: `claim`. That fences the shard's writer, which is harmless while it stands still. A write into a dead link may hang for minutes, and
cannot be told from a slow one, so the shard is claimed anew after 4 s, and the patience doubles. On four workers, publishing went on 7.5 s after
a writer's calls began to hang, and an outage of 18 s for all workers evicted nobody.
