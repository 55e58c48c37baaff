# K4: a job moved the offsets of the group that it began at

**How it showed.** A job was tried beside an application, with `start=group&group=billing`. The application was down for a moment, and never got its 10 unread orders.
`takt delete` then removed the group's offsets.

**Cause.** One option named two things: the group to begin at, and the group that shows the job's lag. `JobProgress` wrote to it twice a second, and `DeletedJobs` removed
every offset with the job's note, in whatever group.

**Options.**

| option | why not |
| --- | --- |
| Do not write with `start=group` | `group=billing` with any other `start` does the same harm. A stored pin does not say how its job began. |
| Write only to a group that is new, or has only Takt's notes | A group that 721f7938 has overwritten has only Takt's notes. A group whose offsets have expired, or whose application starts tomorrow, looks new, and that application would begin at the job's offsets. |
| Refuse `group=` without `start=group` | It stops addresses that follow the manual, and does nothing for running jobs. |
| Write only under the prefix `takt-` | Chosen. It needs no stored state, so it holds for old pins too. |

**Fix.** With `start=group` the group is only read, and the lag shows in `takt-NAME`. Otherwise `group=G` shows it in `takt-G`, or in G if that has the prefix. A deletion looks only at groups
with the prefix. An application may be called `takt-billing` too, so a job reads its lag group before each write, and leaves it alone while it has any offset without Takt's note.
`takt-reach-NAME-ID` always shows the same offsets. A name that would make the lag group a hold, or another of Takt's books, gives `takt-NAME`.

**What failed.** A check of the prefix inside `Groups.commit` would have made the rule an assertion. Tests play applications with that method, so it went again.

**What is left.** An application with the prefix `takt-` and no offset yet cannot be told from no application. Offsets that 721f7938 has overwritten cannot be put back.

**Cost.** One more read of a group, twice a second for each job. A dashboard on `G` must move to `takt-G`. On Takt's brokers, a group that nobody moves any more holds its input until it is deleted.

**Tests.** `HoldsAndGroupsTest.anApplicationsGroupIsNeitherMovedNorDeleted`, `aJobThatBeginsAtAnotherJobsGroupShowsItsLagInItsOwn` and `aJobOfAnEarlierReleaseLetsGoOfTheGroupThatItHasWritten`.
`deletingAJobKeepsWhatOthersHaveInItsGroup` demanded that the job's offset be removed from a user's group. It now demands that of a group with the prefix. The drill `shared_group` checks the job's own topic too.
