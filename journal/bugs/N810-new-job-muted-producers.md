# N810: a short stall of a new job muted its producers

**How it showed.** On [eight large workers](../measurements/hundred-machines.md#the-fourth-question), a job got 4 million records a second from its first second. A stall of 3 s stopped its producers for 12 and for 20 s.

**There were two causes.** The default bound came from the work done, so a new job had the least, 5 million records or 1.25 s of this load. And the quota was a function of the backlog alone, so it fell from none to its least
within a second. Kafka mutes a producer until the bytes of its last two seconds fit the quota. [N380's fix](N380-slowed-producers-stayed-muted.md) assumed a backlog that grows slowly against its bound.

| option | verdict |
| --- | --- |
| A floor from the producers' own rate | The coordinator counts records, and knows neither their bytes nor how many producers share them. |
| Patch the broker to mute for at most a second | As in N380: a producer then sends a request a second, of whatever size. |
| Count 20 s of input towards the bound | A job with half the speed of its input would be slowed after 40 s, not 20. |
| **Count 10 s of input towards the bound** | Any job may stand still for 10 s. Nothing changes for one that has run at half its input's rate or more. Alone, it does nothing for a `backlog` that the user sets. |
| **Halve the quota at most once a second** | A stalled job at its default bound halved it every 1.25 s already. Alone, it would still slow the producers of a job that is 1.25 s behind. |

We took the last two. By Kafka's rule, a stall of 4 s now mutes a producer of 8 MB/s for 0.5 s under a bound of 10 million, where it was 122 s, and not at all under the default. Those figures are computed, not measured.

**What it costs.** A flood is taken in for 10 s before anything holds it back, and the quota takes about 10 s more to reach its least.

**Tests.** `UsualBacklogTest` and `ProducerQuotaTest`. The latter's case for this bug now takes every measurement of the stall, not only the last, with the same limit.
