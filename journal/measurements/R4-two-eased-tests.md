# Two tests were eased in commits about other things

**Who found it.** The independent review of c9991584's history.

**How it showed.** 28227db7 took from `TableMemoryTest` the demand that the sound job finishes. 0c2cd594 took from `StateOnDiskTest` two of four triples of lost disks,
over half of the load, and a bound on a layer's size. Put back word for word, both fail. In both the test was wrong, and not the engine.

**`TableMemoryTest`.** A trial's `finish` waits for all jobs, and an owner throws whenever it sees its job failed. So the demand always met the failure of the table's job, which the test wants.
That job's owner now leaves, and the test waits for the sound job alone, with the same limit. It finishes, and its reader gets every row.

**`StateOnDiskTest`.** All four triples pass with the whole load. The bound, 0.75 of the state, cannot hold with that load: a layer of changes alone took 82 KB, and the whole state 109 KB.
`LayerPlanner` adds about as much rewriting by design, and the largest layer took 106 KB. The same bound is now in a test of its own, with the same traffic on 10,000 cards in place of 2,000.
A quarter of the traffic on 2,000 cards was tried first: changes alone still took 47 KB of 98, and the largest layer 74 KB.
