# Many jobs that waited for a second host could fill the metastore

**How it showed.** In the simulator, 16 jobs on one of two hosts put 136 MB into the metastore. A member keeps all of it in a heap of 1 GiB, and in each snapshot on a disk that
may be as small, so about 100 jobs would have ended every member. That figure is worked out, and was not run.

**Cause.** The limit of 8 MiB was for each job, and a lost host makes all jobs wait at once. At first only [large models](C15-large-tail.md) reached it. Since [the tail is packed](N1-one-of-two-hosts.md), any job does.

**Fix.** The active jobs share 64 MiB equally, with at most 8 MiB each. The leader puts the share into each plan, since only it knows their number. A job whose share is small
seals at half of it. It takes a new share only as its log changes, so it never waits without a seal under way.

| option | why not |
| --- | --- |
| The committer counts the logs | Most may be of jobs that have ended. |
| The leader adds up the tails, and pauses all jobs | It would read every head all the time, and one large job would stop the small ones. |

**Cost.** With more than 8 active jobs each waits sooner: with 64, after an eighth of the time. A plan has one more field, and the leader counts its jobs for each. It was not timed.

**What the bound leaves out.** A job keeps what it has when its share falls, and can pass its share by one entry. So n jobs that fill their shares one after another in one outage
take 64 MiB × (1 + ln(n / 8)), which is 370 MiB for 1,000. A job that is cancelled meanwhile keeps its tail, and no longer counts.

**Test.** `TwoHostsTest.manyJobsThatWaitShareTheRoomInTheMetastore`.
