# N10: a job stood still without a reason after its leader's clock was put right

**How it showed.** In seed 9100810. A coordinator took a job on with a clock that was 9,778 s ahead, and then took the time of most nodes. The job lost workers
for 11 s and committed nothing, but `waiting_for` stayed empty.

**Cause.** `StandstillWatch` noted the job's last progress by the cluster's clock. After the correction that lay hours ahead, so no standstill was long enough to name.

**Fix.** It times the job and its sink by the loop's monotonic clock.

**Cost.** None.

**Test.** `SeedsTest`, with that seed.
