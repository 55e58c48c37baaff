# N184: retiring a worker failed a job with over 1 GiB of state to hand over

**How it showed.** A tester of the core kept 1.2 GB in one key group, and retired its worker. The job failed with "one batch sends 1215 MiB", whose advice could not help. A resume went on with it.

**Cause.** All key groups that move from one worker to another go in one frame, which holds 1,023 MiB at most.

**Fix.** Such a hand-over now ends only the attempt. The next one finds that nobody holds those key groups, and rebuilds them from the checkpoint, as after the giver's death.

Sending the frame in pieces was considered and not built. A link drops messages while too many bytes wait, so the receiver would have to pace the pieces, and to ask for each one again.

**Cost.** The move takes a second and a rebuild, in place of one copy. Nothing changes for less state. A single batch that sends over 1,023 MiB to one worker still fails the job.

**Test.** `RetireTest.stateThatFitsNoFrameIsRebuiltFromTheCheckpoint`, in the simulator.
