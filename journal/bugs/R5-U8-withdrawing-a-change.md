# U8: a store that failed during a `set` stopped all decisions

**How it showed.** A change is tried against the store, put in the job's record, and then written to the archive. No batch runs between the last two. If the store failed just then, the job stood still until it was back.

**Why it cannot just be undone.** A write that fails may have taken effect, or take it later. A job restored from that description would run with a value that the original never had.

**Fix.** After 15 s, with the store failing or a call hung for 10 s, the leader withdraws the change (`Withdrawal`):

1. It notes a serial two beyond the last, which no description on its way can have.
2. It files an ownership record with that serial and the former decisions in the topic of cuts, and reads it back. A restored job's bid for the change, if that came first, ends the withdrawal.
3. It gives the job's record its former values, forgets the request's token, and refuses the request.

Of a job's ownership records, the one with the highest serial now decides whether a description is stale. Before a description with a change, the leader stores the one before as `before-change`.
A submit that finds the description withdrawn puts that one back, and says to submit again. So does the job itself, once the store answers.

| option | |
| --- | --- |
| Only refuse the withdrawn description as stale | A lost cluster would then have no restore into its sinks. |
| Have the restored job drop the last value | The description may no longer have the value before it, or that one's file. |
| Make the ownership record the commit, and write the description aside first | Cleaner, since copies would never see a withdrawn value. But it reorders every change, and earlier releases would read none. |
| **Keep the description before** | Chosen. It costs one more write in a change's pause. |

**Traps.** A leader that ends between steps 2 and 3 leaves a successor that finds the change in both the record and the store. It would confirm it under a record that says it is withdrawn.
So a description whose serial is behind the noted one is always written again. And a later description takes old values from the one before, so a withdrawn one is never built on.
A slow upload of a large file is no failure, and is not withdrawn.

**Left.** The former values are only in the leader's memory, so a job waits as before if its leader changes after the store has failed. Upgrades, and jobs without stored cuts, wait too.

**Tests.** `WithdrawnChangesTest`, whose last case draws the times of failures from a seed (`-Dsim.seeds`), and `ArchivedChangesTest`.

## The fix brought in a wrong answer

A copy, or a restore into a mirror, could have the withdrawn value, since it reads no ownership records. No order of writes to the store alone can end that: the job cannot know whether its last write arrived.
But the store can say that it does not know.

**The invariant: a job withdraws no change that it has ever sent to the store unmarked.** A description with a change that may be withdrawn has the mark `TentativeChange`. Once the change is noted in the metastore, the next round, which begins at once, writes the description without it.
Whenever a leader sends a change unmarked, as when it is new or the cluster is below level 6, it gives up the right to withdraw it (`Withdrawal.mayFollow`). So an unmarked description is always true.

A submit from a marked one is refused until `--last-change` says which it was. Only a restored job on the original's cuts needs no word, and only if those cuts have a record of that job from just before the change.

| option | |
| --- | --- |
| Mark, and never unmark | The refusal would hit every copy and mirror from a `set` until the next checkpoint. |
| Run no batch until the mark is gone | A store that fails at the second write would stop the job, which is U8 again. |
| **Batches run at once, and only the answer waits a round** | Chosen. The pause is as long as before. If the second write fails, the change is confirmed all the same, and the mark stays until the store is back. |
| Let a copy read the ownership records | They can prove a withdrawal, but not that none will come: a copy makes no bid. |
| Have `--last-change=withdrawn` put `before-change` back at once | A copy must leave the archive alone, and a wrong word would destroy the only description with the change. Now only a restored job's takeover replaces it. |

**Traps.** A restored job that read the archive just *before* a change has the same terms as one that was told to undo it, and must not undo it. So the second has its terms inverted in `OriginalJob`.
A replica's `before-change` can be of an earlier change, so the mark names the decisions that it must have. A copy of a sound running job can read the mark, which stands for two writes; the command reads again for up to 3 s before it asks.

**An export had the same hole,** found by reading. It copies the job's record, which has the value for the 15 s before a withdrawal. It now waits until the archive has the record's decisions, or the job does not run; a job that is seen not running gives up the right to withdraw.
Leaving the value out would need no wait, but a change also prunes the list of values, so the record does not show what it was before.

That test, on a real store, showed that a job never withdrew if the store's error had another text each time. Each round then notes its trouble, and the withdrawal's own note expected the version from before that. The simulator's store always says the same.

**Cost.** One more write of the description before a `set` is answered. A marked description is of version 5, which the command of 2b5a7ad3 cannot read.

**Tests.** `WithdrawnChangesTest`, from `soDoesOneThatCannotReadTheOwnershipRecords` on, and `SameJobTest.aCopyOfAnArchiveWithAChangeInDoubtGoesByTheOperatorsWord` and `anExportLacksAChangeThatIsThenWithdrawn`.
