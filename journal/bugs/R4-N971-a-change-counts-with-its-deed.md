# N971: an old job took a change after a replica had given an heir

**Found by** the independent test of the fence, in the simulator.

**How it showed.** A cancelled job confirmed a `set`, though an heir from a replica of its archive had already run those batches without it.

**Cause.** A job asked only its own store whether it had an heir. It met the fence only when it read that far in the cuts.

**Fix.** Both sides write to the cuts and then read them, so one sees the other. A change is confirmed, and runs a batch, only once its deed is read back with no heir before it.
The job does the same before a request begins, so the usual outcome is a refusal with nothing changed.

| how an heir contends | |
| --- | --- |
| With its deed | One that loses has already ended the job, and made its archive look stale. Readers of the cuts would have to pass over void deeds, and earlier releases cannot. |
| With a bid before it takes the replica over | A bid would stay behind for an heir that never gets the title, as on a replica that takes no writes, and would bar changes. |
| **With a bid between the takeover and its deed** | Chosen. A bid names no forebear, so every release passes it over. |

The takeover used to erase the forebear's serial, without which no deed can be told to be later. It now keeps it, negated. So the replica of an heir that has lost gives no other.

**Cost.** A change needs the brokers of the cuts: it is refused after 15 s without them, and a job that loses them in mid-change waits. It takes two writes and reads of the cuts, one of them while the job pauses.
Each opens connections of its own. A `set` over HTTP took 508 ms in place of 95 ms (medians of 11, one run each, with one of Takt's brokers and all nodes on 4 cores).
The first read reaches back five minutes, or to the archived checkpoint. An heir writes and reads once more.

**Limits.** Both clusters need this release. An heir's leader that freezes for over five minutes between reading its bid and filing its deed can be missed by a running job.

**Tests.** In `StaleReplicaTest`: `aForebearTakesNoChangeOnceAReplicaHasGivenAnHeir`, and one for each order of bid and deed.
