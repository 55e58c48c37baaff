# After `resume --accept-replay`, later rows may disagree with committed ones

**How it shows.** A job adds a number from a file to a total. It is cancelled, the file changes, and the replay gives another total than the committed rows have.

**Why no recovery can be right.** Take two runs that read different numbers after the last checkpoint, and commit rows that do not show them yet. Once the workers' memory is gone,
all that tells the runs apart is a digest of 64 bits for each stage, and a state has more values than that. So some two runs leave the same stored bytes and owe different rows, and no recovery is right for both.
The same holds for input that has changed. The flag is needed only in these cases, where the job or its input has broken the rule that a replay rests on.

**The first attempt.** So a fix must store more before each commit: every change of state, of every job, since nothing shows beforehand which code will give another result. A delta checkpoint after each batch scans
the whole state. On one lane of `fraud` at 250,000 records a second, it took 25 to 41 ms with 1.25 million cards, and 275 to 293 ms with 12.5 million, for a batch of 100 ms.

**The second attempt** makes each batch's delta from the undo log, which names the entries that the batch wrote. It is the commit "Try a delta after each batch, from the undo log". It ran on one lane of a `LocalRun`,
and was not built into the commit path. A new run that loaded the full layer and all deltas gave the same digests for the next batch, with no replay. So it would keep the committed state through a changed file.

The times are the range of three runs' medians, over 100 batches (30 for the last row), on three cores of a shared AMD EPYC with one virtual disk. All but the write are the lane's CPU time. Batches of `fraud` and of the last job have 25,000 records and are due every 100 ms.

| job on the lane | the batch | its delta | bytes: delta, and rows | write and fsync of one copy: median; worst | loading the delta |
| --- | --- | --- | --- | --- | --- |
| `fraud`, 1.25 million cards | 14 to 27 ms | 8 to 14 ms | 0.79, 0.05 MB | 2 to 4; 11 ms | 13 to 19 ms |
| `fraud`, 12.5 million cards | 18 to 21 ms | 9 to 11 ms | 0.82, 0.05 MB | 2; 6 ms | 17 to 28 ms |
| an iteration of `refit`, 1 million records | 7 to 10 ms | 5 to 7 ms | 0.24, 0 MB | 1; 4 ms | 7 to 8 ms |
| 20,000 keys with 2 KB each, of which a record changes 8 bytes | 63 to 82 ms | 26 to 31 ms | 26, 0.2 MB | 32 to 54; 138 ms | 41 to 45 ms |

**Why it was not kept.** The scan is gone, but every job's lanes take 38 to 67% more time, and `fraud` stores 16 times the bytes before each commit. The last job fits its 100 ms today. With deltas its lane takes 90 to 112 ms,
and its three copies 770 MB a second, so it would fall behind for good without any fault. So would any job whose lanes are over two thirds busy. That breaks the promise of 400 ms for jobs that keep every rule,
to serve one that has broken a rule and whose operator has accepted the result. Nor would it end the bug: deltas that three lost disks take, and batches of an earlier release, still need the replay.

**What holds.** By default such a job fails before any further row, and names the stage or the input. Only the operator's flag goes on, and no committed row changes or is repeated.

**Test.** `UserCodeTest.onlyAnOperatorGoesOnFromAReplayThatDiffersAndNoCommittedRowChanges`.
