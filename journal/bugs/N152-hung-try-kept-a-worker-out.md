# N152: a try of the sink that hung kept a worker out of its job

**How it showed.** A review of the code suspected it, and the simulator showed it. A worker was cut off from a sink, and the job went on without it. The network was mended, and the worker was never taken back.

**Cause.** Such a worker tries the sink until it reaches it, one try at a time. For a `Sink` of the user's, a try is a `claim`, which may hang for good. Kafka's gives up after 10 s.

**Fix.** Each of a worker's own tries has a thread (`SinkAccess.tryAfresh`). Another begins beside one that has taken 10 s, and the wait doubles with each that hangs.
The job's code stays loaded until all have returned, as with any call that hangs. That holds up neither another job nor a later loading of this one.

**Cost.** A sink whose `claim` always hangs holds 14 threads of a worker after a day.

**Test.** `PublishingTest.aWorkerWhoseTriesOfTheSinkHangIsTakenBackOnceANewOneSucceeds`.
