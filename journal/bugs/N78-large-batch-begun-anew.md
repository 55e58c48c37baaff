# N78: a batch that took over 4 s to fetch was begun anew for ever

**How it showed.** On three crowded cores, a backlog of 1.6 GB with one timestamp in 200 partitions gave no row in 90 s. The job had 25 attempts meanwhile, and said that its workers could not reach the source.

**Cause.** A worker whose reader gives no batch for 4 s is left out, and its successor starts from nothing. Only a reader that took turns over tiny records ([C5](C5-reader-memory.md)) said that it was at work.

**Fix.** A reader is also patient while any reader of the topic in its process fetches a backlog, since their seals go in one entry. A partition that gets no answer for a second still counts against the worker.

With the fix, the same backlog was scored in 4 attempts and about 45 s. With a build on the same cores it still gave no row in 90 s, in 9 attempts, and starved workers were also taken for dead.
In both runs a worker was left out once more, with no reason from its reader, soon after another had come back. The cause of that was not found.

Two more ways to the same end have been found since, and fixed: [a fetch that is too large to arrive](N97-fetch-too-large-to-arrive.md), and [a backlog of aborted records](N98-aborted-backlog.md). Those runs were not repeated.

**Cost.** A worker that loses the brokers while it catches up is left out up to 1 s later. One that fetches a backlog slowly is kept.

**Test.** `BacklogFetchesTest.aReaderIsPatientWhileItFetchesABacklog`.

## Brokers that are always slow

If even the smallest fetch took longer than `request.timeout.ms`, the reader got nothing. A fetch holds at least one of the producer's batches, so it cannot shrink further. Three things gave up on the broker: the request
after 2 s, the wire after 2.5 s, which turned to another copy, and the job after 4 s, which left the worker out. Until an answer comes, such a broker looks exactly like one that is cut off from this worker.

| option | verdict |
| --- | --- |
| A longer timeout for all | The other two still give up, and a dead connection lasts that much longer. |
| Count the bytes that arrive | It helps on a slow link, but a starved broker sends none until it is done. |
| Keep the worker as soon as the broker takes a new connection | A path that carries small packets and drops large ones would then stop the job, where leaving the worker out costs 4 s. |
| **More time on that evidence, and patience only after a late answer** | A cut costs what it did. A slow broker can cost one recovery. |

`SlowAnswers` gives a fetch eight times the timeout that the last one on its wire missed, up to 5 minutes, and the wire turns to no other copy meanwhile. That is kept for each wire, since only its new connection shows that the broker is there: another
wire's old connection may be cut. An answer that took 2 s marks the broker as slow for the whole process, also if its reader has been closed by then. While a later fetch is within three times that, the readers are patient. The mark ends after a minute, or with a
quick answer of at least half the size, since an empty answer over a slow link is quick too.

A proxy held back answers by 3 s, for three workers on one stock broker, in one run each on 4 crowded cores. Three bursts of 300 records were sent, each once the last was scored.

| what was held back | code | the bursts were scored after |
| --- | --- | --- |
| every fetch | 721f7938 | none in 60 s |
| every fetch | `SlowAnswers` | 15, 30 and 47 s |
| every request, with `request.timeout.ms=30000` | `SlowAnswers`, and patience with a slow broker's other requests | none in 2 minutes |
| the same | now | 30, 59 and 91 s, with no recovery |

In the third row no fetch was sent at all. The count of partitions was due a second after its last answer. While it was asked for, the broker was overdue, so the wire asked who leads, and by then the count was due again.
Now a count stands for twice its own time longer, a broker that is known to be slow is not overdue, and a reader asks for the topic's timestamps at most once between two fetches. The three were not tried apart.
That takes a cluster of one broker, which the scripted brokers are not, so it has no test.

**Cost.** For a minute after a slow answer, a worker that is then cut off is left out later, by up to three times that answer's time. A new reader that takes over a wire waits for the long fetch that is on it.

**Left.** Only fetches get more time. A broker that cannot answer a new connection or store a cut within `request.timeout.ms` counts as away, and needs a longer one in the `config` file.

**Test.** `FetchesTest.aBrokerThatAnswersNoFetchInTimeIsStillRead`, `SlowBrokerTest` and `SlowAnswersTest`.
