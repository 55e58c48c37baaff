# N150: a sink of thousands of partitions gave no rows

**How it showed.** A tester saw a sink of 5,000 partitions give no rows in 330 s, and one of 4,200 not stop in 240 s, on crowded cores. `waiting_for` blamed a broker that was in reach.

**Cause.** Four things in `TopicLink` fed each other.

- A look at a partition took three requests of its own, and a broker has one request at a time.
- After each answer the link went over all waiting calls, so the work grew with the square of the partitions.
- A call that had waited a second in that queue counted as silence as soon as the connection was busy with metadata, and each such failure asked for metadata.
- All writes went in one request. The broker flushes them one by one, so the request timed out. That ended the connection, and all partitions had to be looked at again.

**Fix.** Questions for offsets share a request (`SharedRequest`). A turn goes over 256 calls, and the others wait behind them. Silence counts from the leader's last answer.
A request has 32 writes, and up to 256 while those take under an eighth of the timeout.

With 5,001 partitions on one broker, and all nodes on three busy cores, 20,000 keyed rows were not listed after 125 s before the fix, nor after 210 s on ef2796fd. With it they took 48 s, the next 20,000 took 13 s, and a stop 3 s. Each is one run.

**Cost.** A publisher with over 32 partitions on one broker needs a few more requests for its first batches, and for all if the broker is slow. Narrower sinks write as before.

**Test.** `TopicLinkTest.aWideTopicsQuestionsShareRequestsAndItsWritesDoNotAllShareOne`. A sink this wide takes over a minute to create, so no test has one.
