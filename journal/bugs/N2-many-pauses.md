# A job with expiring lists was slow on a backlog of many pauses

**How it showed.** In the storm, with a pause of 300 batches or more after every third batch of input, such a job was still behind 10 s after the faults had ended.
Of the 1,500 seeds from 7 to 14,997 that end in 7, nine failed, all by time and none by a wrong row. The storm's workload was made easier for that, and still failed in seed 2005197.

**Causes.** Such a job [learns only from a batch's receipt](C1-expiring-list.md) that it may skip what follows.

- Only runs of over 257 empty batches were skipped, so that no worker had begun a batch after the run. An expiry cut a pause into shorter runs, and each of their batches was run.
- In a backlog the window is 256 batches wide, and workers filled it with the pause's empty batches while the receipt was on its way. On busy workers those held the receipt up (seeds 11797 and 11827).

**Fix.** At a receipt, any run of over 12 is skipped. Workers hear of it only once it is committed, and already drop all batches up to a commit, so nothing has to be taken back.
After a leap the window starts from 12, and grows with the batches that are run. The storm has its former workload again, and none of those 1,500 seeds fails.

**Rejected.** Letting elements expire only when a batch runs anyway. A checkpoint at a skipped batch would then hold expired elements, and an upgrade to a longer expiry would bring them back.

**Cost.** For all jobs, a long burst just after a skipped pause takes a few commits to widen the window again. That was not timed. No format or message changed.
Each pause still takes such a job a commit or two, where the bursts of other jobs overlap.

**Tests.** `ExpiringListTest`, and the storm's seeds that end in 7.
