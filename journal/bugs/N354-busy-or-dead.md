# Busy or dead (N354, N355)

**How they showed.** Eight simulated workers, a third busy. One that was cut off during a catch-up was found after 4.1 s, and the job was on time after 11.0 s (N354).
One that stood still for 1.8 s in every 2 cost 15.9 s (N355). The promise is 10 s.

**Cause.** Both came from answering doubt with time. A backlog made peers wait 1 s before they asked, and the coordinator four times as long before it judged.
And each verdict that proved wrong raised the patience for the very worker that had earned it, while that worker came back on its first answer.

## What tells the cases apart

| the worker | evidence | what follows |
| --- | --- | --- |
| has a busy loop | A second thread sees the loop use CPU time and not come to a task for 150 ms. It says so over a link of its own. | The pings so far do not count, for up to 4 s. |
| has crowded links | Its accusers still get messages of some kind from it. | Accusations must last 2.4 s, and otherwise 1.2 s. |
| is late with a frame | It answers an ask for a sign of life, which resends nothing. | The frame is not asked for. |
| keeps pausing | After a verdict it does not answer every ping for 1 s, or for 4 s and more after a repeat. | It stays down. |
| pauses as others do | Verdicts on *other* workers proved wrong. | More pings, and no probation. |

`Probations` replaces the quarantine's fixed time, and the prolonging of it by `SlowWorkers`.

## Options

| option | verdict |
| --- | --- |
| Answer pings on another thread. | Not built. It needs a second port, and an answer shows only that the process lives, not that its loop gets anywhere. |
| Vouch whenever the loop uses CPU time. | Not built. A worker that can send and not receive would be vouched for. The loop must also be held up. |
| No patience by time at all. | Not built. A pause of the whole JVM stops the witness too, and overload brings such pauses. A job that is overloaded has no catch-up to protect, so it keeps the patience. |
| Patience only while the last sample shows an overload. | Failed two tests: a worker's first pause makes the next sample a standstill, and its second pause evicted it. The verdict now lasts until the lag falls. |

Tests: `BacklogTest`, `BusySignalTest`. The rule for crowded links has no test of its own, and none of this has run on many real machines.
