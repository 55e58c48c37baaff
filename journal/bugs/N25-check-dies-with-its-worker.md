# A check of a job's checkpoints ended with its worker

**How it showed.** A stopped job lost three disks on one side. The worker that was to check and mirror its layers died first, and stayed down. Minutes later three
disks on the other side went, and the job's state with them.

**Cause.** A worker checked its jobs only after as many workers as copies had changed. One more death gave the job to a worker that had already had its turn.
A layer whose index was out of reach also counted as neither whole nor lost.

**Fix.** `SideMirrors` notes the jobs that it has found safe since the last loss, and after any change of the roster checks those of its jobs that are not among them.
A job with a layer or an index out of reach is not safe, and has its other layers mirrored.

**Cost.** When a worker goes or comes, the jobs that change hands have their older checkpoints read once more, at 40 MB/s. A job with a layer that is lost for good
is read after each change of the roster, until that layer is replaced. Neither was timed.

**Test.** `OneSideTest.aCheckIsTakenOverFromAWorkerThatDiesBeforeItEnds`.
