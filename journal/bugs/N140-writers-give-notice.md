# N140: a resumed job waited for nothing, and its first look could overlook another publisher

**How it showed.** The simulator showed it, in a test for what [N124](N124-forgotten-at-once.md) had left, and so did a tester of the sink's fixes on a real cluster. Records of others came and went while a job was stopped. The job was resumed, and committed before its first look at the sink.
It then waited for `accept_repeats`, though nobody had written a row.

**Cause.** N124 let the first attempt of a run take its own batches for unwritten, and knew that attempt by its number: two above the one that ended. A resume takes three if the workers have to load the job first.
Where the number did fit, the rule was unsound. A publisher that was frozen from before the stop, or a twin that had come and gone, could have written those batches. If the sink had removed and forgotten their rows, they were written again.

A first fix had only other attempts' publishers store a notice. The job still waited if a twin started, or the attempt was replaced, before the first look (N141). The resume of a job that ef2796fd stopped always replaces it, for an upgrade.

**Fix.** No attempt is known by counting. Before any publisher writes to a log, it stores for that log the latest attempt that wrote a head which it has read (`WriterNotice`). The first publisher of a run stores its attempt, and the last batch before that.
After it has found a removal, a publisher reads both (`WrittenBound`). If the log's notice is below the run's start, or below the attempt in which this publisher began, nobody has written a later batch there.

**Cost.** The progress of logs has two more fields in version 2, one with a number for each log. A publisher's first write of each attempt waits for four reads and one write in the metastore, and for more if another's write came between.
A run's first publisher waits once more for the same. That was not timed. Later batches cost no more. A notice counts for all the logs that its publisher has looked at, and also if no row follows it.

**Tests.** `OtherPublishersTest`. `aResumedJobGoesOnThoughItCommitsBeforeItsFirstLook` fails without any fix, and `soDoesOneWhoseAttemptIsReplacedBeforeThatLook` with the first. The tests of the frozen publisher and of the twin that has gone fail if only the count is put right.
The simulated sink keeps its count of entries, so these two show that the job goes past the removed rows unasked, and not the repeated rows themselves.
