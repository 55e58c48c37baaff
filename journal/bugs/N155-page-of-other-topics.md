# N155: a healthy job failed for a page about topics that it does not write

**How it showed.** A tester of the sink's fixes moved a long line of exports to topics of the same names, on other brokers or made anew. The first job there ran. The next failed before its first row, and said that `TOPIC._earlier` had lost records.

**Cause.** [L12's pages](L12-inherited-rows.md) form a chain. Only the newest was asked whether it is about the present topic, and then all were read, also those that had stayed with the old topics.

**Fix.** The reading stops at the first page that is not about the topic (`WatchedJobs`).

**Cost.** Each page is read over connections of its own.

**Test.** `EarlierJobsTest.aTopicThatIsMadeAnewNeedsNoPages`.
