# N380: producers that were slowed for a moment stayed muted

**How it showed.** On [a hundred machines](../measurements/hundred-machines.md), a job at a million records a second was over its bound for 2.5 s. The quota was lifted, the job caught up, and for the remaining 40 s
its two producers got about a tenth of their records in. We had [seen that before](../measurements/kafka-at-full-rate.md), and had only raised the bound.

**The cause** is from Kafka's rule, and the run below. A broker mutes a connection until what its client has just sent would fit the quota, and lifting the quota does not end that. At 128 KiB/s, each megabyte of the last two seconds
costs 8 s. We did not find out why the producers were still slow after their first answers.
The default bound made it worse: it was the last 20 s of the job's work, so it fell towards the backlog of a job that stood still.

| option | verdict |
| --- | --- |
| Patch the broker to mute for at most a second | One more patch, and a producer then sends a request a second, of whatever size. |
| Halve the quota at each measurement | It reaches its least in a long backlog that is shrinking anyway. Not built. |
| Halve it at each new peak of the backlog | It is still at its least when it is lifted. Not built. |
| **Make it a function of the backlog** | It halves with each sixteenth of the bound, and rises again on the way down, so nobody is muted for long when it ends. It has no state. |

The bound is now the busiest 20 s of about the last ten minutes.

**What it costs.** Plain producers can take a large backlog to about 1.6 times its bound before they are at 128 KiB/s. HTTP is refused at the bound, as before.

**Measured** once each, on a crowded machine: 100,000 records a second, `backlog=1000000`, one broker, and both workers frozen for 11 s. Every answer was right.

| | answers under 400 ms again, after the freeze began | records acknowledged in the 5 s around the quota |
| --- | --- | --- |
| 42256899 | 19.4 s | 125,000 |
| with the falling quota | 15.3 s | 503,000 |

**Tests.** `ProducerQuotaTest`. `UsualBacklogTest` demanded the falling bound, and now demands one that holds for ten minutes and then falls. `KafkaJobsTest` still sees a producer throttled at once under a small bound.
