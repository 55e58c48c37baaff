# N248: a new job's rows reach Kafka later than on ef2796fd

**How it showed.** The last outside check ran a new job from Kafka to Kafka on nine cores of a crowded machine. At 3bd31cd3 its latest row came after 10.0 and 11.5 s with twins, and 7.1 s without. On ef2796fd, with twins, it came after 1.7 and 2.9 s.
Rows were over 2 s late for up to 24 s. None was lost or repeated.

**Cause.** Not traced. Batches committed within 1.6 s, but the publisher began 6 to 9 s after the submit, and then caught up slowly. The checks and the claim at a sink's opening ([N120](N120-sink-after-a-restore.md)) are the likeliest cause.
On a quiet machine, after 30 s of warm-up, [the job was on time](cost-of-the-fixes.md).

**Fix.** None was tried.

**Cost.** None.

**Test.** None. It shows only as a time on real processes.
