# T71: one host's hung disk stopped a job

**Found by** the independent test of the core. Of four workers on three hosts, two shared a disk that hung. Both stayed `up`, and a job with state on disk stood still.

**Cause.** Stalls of over a third of the workers were taken to have a cause that all share.

**Fix.** Stalls that are all on one host are that host's own, if two other hosts are up. The rule for one or two hosts, and for stalls on several hosts, is as before.

**Cost.** A host whose disk is the first of all to stall for 2.5 s is left out, as a single worker is.

**Test.** `HungDisksTest.aJobWithStateOnDiskGoesOnWithoutOneOfThreeHosts` fails without the fix.
