# `takt delete` erased the user's whole consumer group

**How it showed.** A job took one topic over from an application, with `start=group&group=G`. Deleting it also deleted G's offsets in other topics.

**Cause.** One offset of the job's was reason enough to delete the group.

**Fix.** Only offsets whose note has the job's id are removed, and the group only if it is then empty. The job's backlog is measured from a group of its own, since two jobs that shared one
each took their whole history for backlog.

**Cost.** One more offset commit, twice a second. Not timed.

**Test.** `HoldsAndGroupsTest.anApplicationsGroupIsNeitherMovedNorDeleted`, since [K4](K4-application-group-moved.md), and `aJobThatHasReadAllHasNoBacklogThoughAnotherHasItsGroup`.
