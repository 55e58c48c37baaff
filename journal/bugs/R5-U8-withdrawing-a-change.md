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
A copy, or a restore into a mirror, reads no ownership records.

**Tests.** `WithdrawnChangesTest`, whose last case draws the times of failures from a seed (`-Dsim.seeds`), and `ArchivedChangesTest`.

**The fix brought in a wrong answer.** A copy, or a restore into a mirror, can have the withdrawn value (`soDoesOneThatCannotReadTheOwnershipRecords`). No order of writes to the store alone can end that,
since the job cannot know whether its last write arrived. Not yet tried: a description with a change says that it may be withdrawn, and the job writes another without that mark before it answers.
A submit from a marked one then asks the ownership records, and without them is refused until the operator says which it was. Without the second write, that refusal would hit every mirror's restore just after a `set`.
