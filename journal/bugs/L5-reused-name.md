# A deleted job's late write replaced its namesake

**How it showed.** A script cancelled, deleted and submitted `pay` while the leader's link to its member stalled. The cancel's first try landed
on the new record, and the new job's blocks were then deleted.

**Cause.** The write was conditional on the epoch and the entry's version, and versions begin at 0 with each job of a name. A late try of a
submit could likewise bring a deleted job back.

**Fix.** What must not repeat is the condition. Each write that depends on a record now also needs the job's `/logs/ID` to exist, which goes with
the job and never returns. A submit's write deletes that submit's own tombstone, so it applies once. Keeping `/jobs/NAME` as a tombstone would
keep the version itself from repeating, but needs an entry for every name ever used, and every reader would have to know it.

**A wrong guess.** At first a tombstone's write had only the epoch as its condition. The storm's seed 166 landed it again after it was lifted, and
then the submit. Each now raises the version of `/deleted`.

**Cost.** One more condition in those writes, and none in a commit, which changes the job's own head anyway. It was not measured.

**Tests.** `IdentityTest.lateWritesOfDeletedJobsLeaveTheirNamesakesAlone`, and the storm's `REUSE_NAME`.
