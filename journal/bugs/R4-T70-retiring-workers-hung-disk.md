# T70: a retiring worker's hung disk stopped a job

**Found by** the independent test of the core. A job with state on disk committed 0 of 600 batches, and the worker stayed `leaving`. With state in memory, only the retirement hung.

**Cause.** The leader left out a worker with a stalled disk only if it was `up`. And a retiring worker gets no writes, while its reads counted as no stall.

**Fix.** A leaving worker is left out too, and its read of the copies that it hands over counts. It keeps retiring, and is written off once a census finds every needed block elsewhere.
With one copy of each block it stays unless a job needs it, since nobody else could hand its blocks over.

**Cost.** A retiring worker whose disk alone takes over 2.5 s for one read is left out. If it has last copies, its retirement waits out the quarantine.

**Test.** `HungDisksTest`: the three tests of a retiring worker fail without the fix.
