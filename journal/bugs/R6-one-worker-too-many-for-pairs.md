# A job with one worker too many got no pairs for minutes

**How it showed.** In the drill `split_key_loses_pairs`, a rebuild had left a job on four workers, without pairs. All eight were back and it was on time, but two minutes later its status still said that its second copy was being set up.

**Cause.** It was to have three places, so one worker had to give its key groups away first. The balancer took that for a step towards protection only if a third of the workers went, which is a rule from the time of twins.
Otherwise it priced the pause as any other, at 100 times what it is late by, and an earlier move of this job had been slow. Such a wait ends after 15 minutes at the latest.

**Fix.** For a job that has no pairs and may have them, any such step counts as one towards protection.

**Test.** `ProtectionTest.protectionReturnsSoonIfOnlyOneWorkerMustGiveItsKeyGroupsAway`. Without the fix, its job waits for 84 s.
