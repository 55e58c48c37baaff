# A lost pair in ten seconds

**The problem.** [On 600 machines](../measurements/where-the-time-goes.md#what-stands-in-the-way) the loss of a whole pair took 31 s to catch up, where the promise is 10. A worker of a job without pairs has the same recovery.

## The budget

A job that stands still for S seconds, and then runs at twice its rate, is on time after 2 S. So S may be 5 s at most, and 4 with some slack.

| | on 600 | allowed | what it must do at least |
| --- | --- | --- | --- |
| noticing and planning | 0.9 s | 1 | two round trips to all workers, and reading the manifests |
| the rebuild | 11.1 | 2.5 | One key group is one lane's work. The heaviest has about 5,000 records or sums a batch, which take those machines 5 ms. With 250 batches that is 1.3 s. |
| the first commit | 0.7 | 0.7 | |
| the backlog | 11 | as long again | |

So the rebuild had to shrink fourfold. It had done 6 places' work on 6 lanes, and all the helpers' work again, where the loss was a 64th of a place on each of 64 lanes.

## Split keys are replayed by their sums

The owners of split keys kept no buffers because of the check, and not because of any state. A replay must reproduce each batch's digests. The helpers' work is in those, and belongs to no key group that a survivor could vouch for.

| option | why, or why not |
| --- | --- |
| Owners keep the states that they handed out, and helpers work again | It replays 15% of all records for any loss. The lost place's records would come twice, or not at all, since it may split otherwise the second time. |
| The helpers' digest for each key, in the manifest | A helper's rows go through one tape, in which two keys' records interleave. A lost owner would still get all its key's records. |
| One digest of all helpers, in the manifest | It serves unless the lost place owns a split key, and a fault may strike just there. |
| A digest that is the same split or not, such as each key's last state | It costs every record a hash, and no replay would check the last stage's rows. |
| **The second round is never replayed, and owners digest the states that they reach** | Chosen. |

If only the last stage has scans, no state needs a second round. The manifest then says by how much the last stage's digest changes without the helpers' work, and with each split key's final state. A replay is told which keys the batch split.
Their owners merge the sums, which are in the senders' kept buffers anyway. Senders that are rebuilt sum just those keys, so a cold restart is no slower. Nobody keeps the records that were set aside.

- **The check is as strict for state.** Each record on its way to a split key is in the digest of the stage before, and the key's state in its owner's. Only that key's rows are not made again, and a rebuild throws rows away.
- **No format changes.** The digest leads the manifest's `splitKeys`, after a mark. A batch without the mark replays as before, so one replay can have both kinds.
- **Two scans may have the same key,** and a batch may split it in only one. Live senders go by the key's hash alone. Those of a replay must go by the scan too, or the owner would take the other for split.
- A job with a scan before its last stage is as before. Its helpers make records that later state needs.

| | key groups rebuilt | s to rebuild | s to catch up |
| --- | --- | --- | --- |
| a pair on 170 machines, before: 174 batches | 384 | 4.0 | 7.2 |
| the same load on other machines at 4de5481b, 40 s after ten deaths: 124 batches | 54 | 0.8 | **1.6** |
| a drill of 168 workers with pairs, before and with only this change | 109, 54 | 2.6, 0.7 | 5.4, 1.6 |
| a drill of 75 without pairs, before and with all changes | 57, 29 | 2.8, 0.7 | 5.7, 1.6 |

Each is one run. The second row also has the next section's changes, and the dry run. The drills are `--drill calm,kill_pair` or `calm,kill`, with `--slowness 3 --rate 1125000 --cards 56000000 --hot 0.2` and seed 2.

**The owner itself** has not been lost on many machines. The first drill took 4.9 s then, but it charges each sum as 83. With `--drill calm,kill_busiest_pair --slowness 3 --workers 100 --rate 700000 --partitions 600 --cards 20000000 --hot 0.35 --scale 6`, its sums cost about what they do on 600.
That replayed 83 batches in 0.6 s, and caught up in 1.1.

`benchmarks/pair-faults` lost the owner on three shared cores. Six workers at 100,000 a second caught up in 2.0 s. Eight at 230,000 took 12.8 and 5.3 s, but were late in calm too. The earlier build had no pairs left by the time of that fault, so there is no comparison.

### Places that are rebuilt although they are up

A place without kept buffers is still rebuilt with any lost one: a member that has joined since the checkpoint and is alone, or an owner in a job with an earlier scan. On 600 such a place loaded for up to 5.8 s, on its one lane.
Its key groups are now spread like the lost ones, if no more than a 16th of all are rebuilt. That leaves it nearly empty until the next move. In a smaller cluster the others' load would grow too much. Only a test has counted the key groups, and the time is not measured.

**Not built:** a member that has joined since the checkpoint, and whose partner has the buffers, could sit the replay out. It copies its state again instead, which took 2 to 5 s on 170 machines.

## The owner of the top merchant

It set the pace of the backlog: its merchant stage was busy throughout, at 30 ms a batch on a full core where the median place's took 3. It merged 19 sums from each of 256 senders, which is three times a place's records.

- **A third of its time was a merge sort.** A key's notice has the least offset of all, so origins spanned 64 bits, and the radix sort gave up. Notices are now taken out first.
- **19 ranges for 12 helpers gave some of them two.** So 10 ranges cost no helper more. Ranges could not follow the layout while kept sums had to fit a later attempt's helpers. A replay by sums has no helpers.

`FraudJob`'s 256 lanes ran in turn on one thread, with 600 partitions and a grid of 4 x 4 x 4 x 4, on a crowded machine. These are the CPU times of the slowest lane's merchant stage, as multiples of the median lane's. All digests were equal. The driver is not in the repository.

| | 4 million a second, two runs | keys that are split | 12 million, with 5% on one merchant |
| --- | --- | --- | --- |
| before | 5.5, 5.5 | 6 | 3.5 |
| the sort | 4.5, 4.7 | 6 | |
| and fewer ranges | 3.4, 3.4 | 10 | 2.5 |

The busiest helper took as long as before. A key that is just too small to be split now has more records than the top merchant has sums. So collapsing a sender's sums into one for a replay would gain nothing, and is not built.

## The age of the checkpoint

A checkpoint's life was planned at about 14 s. In calm it reached 27, and 31 after ten deaths. A loss replays two checkpoints' writing, so each delay counts twice.

| cause | now |
| --- | --- |
| Each checkpoint began four times slower than planned, and quickened over 8 s. | Not while all places have two members: only one of them writes, and the other hides that. It still rests while the job is behind. |
| The pace of key groups that are written whole came from a guess at their size, which nothing corrected. | Those that are done correct it, as for a delta. |
| A member that lost its partner got the whole time anew, so repair could double the deadline. | It has at least 4 s left. One that must begin its partner's work has the planned time and those 4 s. |

These are the most batches since a checkpoint in `PairRepairTest`, where the plan is 88 and the guess is too low:

| before | no slow beginning | the corrected guess | both |
| --- | --- | --- | --- |
| 250 | 218 | 183 | 106 |

In a drill of 100 workers the first change alone took that from 115 to 85, with a calm p99 of 184 ms for 182.
Our first version had each member with a partner keep its plan, also during repair. The p99 after ten deaths then rose from 260 to 294 ms, in one run. So a job with any lone member is as gentle as before.

**We weighed a bound on the age itself,** with one grace for two checkpoints in a row, and did not build it. Where cores are full, each checkpoint uses all its time. They would then alternate between a long one and a hurried one that makes batches late.
The bound is that of the deadlines: each checkpoint is written flat out from 8 s after its planned end.

The new timing showed a fault of the block client. Its asks chose their way by the oldest copy that each was about, so four in a row could take detours. With those dead, a sound holder was marked down. Unanswered asks now take all ways in turn.

A first committer that woke from a stall ordered a checkpoint at a batch that its partner had let workers pass. That cost a whole checkpoint's time. It now waits for the next commit, if the log is beyond every limit that it knows of.
