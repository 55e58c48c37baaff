# W1: aggregators merged out of the log's order

**How it showed.** After `all.filter(a).union(all.filter(b))`, "the latest status" of `new, blocked, open` was `blocked`. Sessions and
sliding windows turned a@1100, b@900, c@1200 into `acb` in one batch, and into `abc` in three. The random tests missed it: their merges
were commutative, and they compared the runtime with itself.

**Causes.** There were three, and the third was found while fixing the others.

1. The steps after a union are opened once for each branch, so each branch had its own combiner, which merged past the other's records.
2. A combiner kept a part for each key and pane, and so merged a pane's records past those of other panes.
3. Records behind the watermark reached their sessions through a second operator, after all other records of the batch.

**Fix,** under semantics V3, for aggregators that are not `inAnyOrder`.

1. Nothing is merged before the shuffle where one source's records can come more than one way. One combiner for both branches would
   not do: a stage runs its branches in the order of their definition, which need not be the order of the paths.
2. In sliding windows a key's part ends with its first record of another pane. Sessions on event time merge nothing before the shuffle,
   since any record of a part may be the one that joins two sessions.
3. One operator takes both kinds of record, in the order of their origins.

**What stays.** Two orders are not the log's, and the manual states both. Sessions that a record joins are merged by time, since each has
only one value by then. Panes (an overlap above three) are merged by time, as ef2796fd documented. The log's order would cost a merge for
each record and window, up to 10,000, and would change results that the manual promised.

Neither is weaker than what ef2796fd did or said. It merged joined sessions by time even with one record in each batch, as a loop does that keeps
one value for each session. `ReleasedSemanticsTest` holds V3, in any batches, to that order for both. The log's order would need every value of
two open sessions that take turns, for as long as both are open: their state would grow with each record, and without end for a busy key.

**Cost.** A hot key of such an aggregator, after a rejoining union or in sessions, now sends each record to its owner. Sliding windows
add a test of the pane for each record. `count`, `sum`, `min` and `max` do what they did.

Timed on one thread of a busy machine, in `LocalRun` with 1,000 keys, in ns for each record, ef2796fd and this in turn: a sum of doubles
in sessions took 114, 123 and 134 against 253, 267 and 270. The other two cases were not timed.

**Tests.** `MergeOrderTest`. `RandomJobsTest` runs random graphs against `PlainModel`, which works on lists and takes only the watermark
and the allowed interleaving of two streams from the job. Under the old rules 18 of its 40 jobs fail. `ReleasedSemanticsTest` holds V1 and
V2 to digests made by the jars of ef2796fd.
