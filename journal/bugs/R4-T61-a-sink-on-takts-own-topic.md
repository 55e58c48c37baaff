# A sink could write to one of Takt's own topics (T61)

**Found by** the independent tests of 90a5ac5d, as a lead.

**How it showed.** A sink on `takt-cuts-*`, or on another sink's `._claims`, was accepted. Its rows would lie among records that Takt reads back.

**Cause.** A submit compared a sink's topics only with the job's own input.

**Fix.** `ReservedTopics` knows each name that Takt makes, and a submit refuses such a sink before it makes anything. It goes by whole names, with their ids, so `takt-requests-log` is still free.
No output's name can lead to one, since none has a dot or begins with an underscore.

**The same elsewhere.** A live job takes input over HTTP, and Takt's brokers trim what it has read. So such a source is refused too. A range may read any topic, and any job may follow `TOPIC._batches`, as the manual suggests.

**Cost.** A job that already has such a sink runs on, but a job from its export needs another.

**Tests.** `ReservedTopicsTest`, and `BeginningTest.noLiveJobReadsATopicOfTaktsButAListOfBatches`.
