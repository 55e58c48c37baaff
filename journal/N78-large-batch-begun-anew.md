# N78: a batch that took over 4 s to fetch was begun anew for ever

**How it showed.** On three crowded cores, a backlog of 1.6 GB with one timestamp in 200 partitions gave no row in 90 s. The job had 25 attempts meanwhile, and said that its workers could not reach the source.

**Cause.** A worker whose reader gives no batch for 4 s is left out, and its successor starts from nothing. Only a reader that took turns over tiny records ([C5](C5-reader-memory.md)) said that it was at work.

**Fix.** A reader is also patient while any reader of the topic in its process fetches a backlog, since their seals go in one entry. A partition that gets no answer for a second still counts against the worker.

With the fix, the same backlog was scored in 4 attempts and about 45 s. With a build on the same cores it still gave no row in 90 s, in 9 attempts, and starved workers were also taken for dead.
In both runs a worker was left out once more, with no reason from its reader, soon after another had come back. The cause of that was not found.

Two more ways to the same end have been found since, and fixed: [a fetch that is too large to arrive](N97-fetch-too-large-to-arrive.md), and [a backlog of aborted records](N98-aborted-backlog.md). Those runs were not repeated.

**Still open.** If even the smallest fetch takes longer than `request.timeout.ms`, the reader gets nothing, and its worker is left out. Until such an answer comes, the broker looks exactly like one that is cut off from this worker,
which must cost the worker its place within seconds. A fetch holds at least one of the producer's batches for each partition, so large batches in many partitions reach that point sooner.
A longer timeout alone would not end it. After 2.5 s without an answer a wire takes the broker for out of reach, so the reader drops the fetch for another copy's, and sinks in the process move their leads. After 4 s the worker is left out. All three would have to learn that
this broker is slow. That was not tried.

**Cost.** A worker that loses the brokers while it catches up is left out up to 1 s later. One that fetches a backlog slowly is kept.

**Test.** `BacklogFetchesTest.aReaderIsPatientWhileItFetchesABacklog`. What is open is marked in `FetchesTest`.
