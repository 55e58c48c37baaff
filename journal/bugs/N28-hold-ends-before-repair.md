# The input of a host's outage was released before its output had a second host

**How it showed.** One of two hosts came back, and repair was held up. Five minutes later the job released the outage's input, while that output was still on the other host alone. The loss of
that host would have destroyed it. Repair moves 40 MB/s, and 2 MB/s while a job is behind, so five minutes can be as little as 600 MB.

**Cause.** The hold ended by a timer.

**Fix.** The head says that a hold is for a host. Once the five minutes are over, `OutageCopies` asks the holders about each block of output since the held checkpoint, and the hold ends at the
first checkpoint after all have confirmed. A new committer asks anew.

**Cost.** The input and one checkpoint stay for as long as repair takes, and one checkpoint interval more. If a block of that time is lost and nobody reads it, they stay until retention passes it.
The log head's version 3 has one more field. It was not timed.

**A short outage.** At first the head said so only once a checkpoint had changed sides. A committer that started after a shorter outage knew nothing of it, and released its input.
Now each commit of that time sets the mark, in the same write.

**Tests.** `TwoHostsTest.theInputOfAnOutageIsHeldUntilTheOtherHostHasItsOutput` and `theInputOfAShortOutageIsHeldByACommitterThatNeverSawIt`.
